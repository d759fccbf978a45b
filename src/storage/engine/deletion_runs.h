#pragma once

#include <rocksdb/table_properties.h>

#include <memory>
#include <string>

namespace tierq {

// Asks for the compaction of every table that has a long run of deletion markers in `key_spaces`, which are the first
// bytes of keys. A scan steps over such markers one by one, and an idle store would keep them for good.
std::shared_ptr<rocksdb::TablePropertiesCollectorFactory> make_deletion_run_detector(std::string key_spaces);

}  // namespace tierq
