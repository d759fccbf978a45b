#pragma once

#include "bench/history/run_record.h"

// The load generators treat a traffic class as a tenant, and so do the checks among classes. All others see one tenant.
namespace tierq::history {

// Merges each entry of `record.tenants` into the first one with the same id, and fills `record.classes`. The entries of
// one id are in the order of their `ClassIndex`.
void merge_classes(RunRecord& record);

// The inverse, without the tenants that have no classes and without `ClientRecord::read_back`.
RunRecord split_classes(const RunRecord& record);

}  // namespace tierq::history
