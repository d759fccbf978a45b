#pragma once

#include <ostream>
#include <span>

#include "bench/history/run_record.h"

namespace tierq::report {

// One row for each of `attempts`, which belong to `record`.
void write_attempts_csv(const history::RunRecord& record, std::span<const history::Attempt> attempts,
                        std::ostream& output);

// One row for each policy of each tenant.
void write_tenants_csv(const history::RunRecord& record, std::ostream& output);

}  // namespace tierq::report
