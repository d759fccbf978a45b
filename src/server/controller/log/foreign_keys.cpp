#include "server/controller/log/foreign_keys.h"

#include <fmt/format.h>

#include "base/codec.h"
#include "server/controller/log/replicated_log.h"

namespace tierq {

// Each key of a cluster continues its prefix with a lowercase letter.
Task<Status> check_no_foreign_keys(ConsensusStore& store, std::string key_prefix, TimePoint deadline) {
  KeyRange range{std::string(1, '\0'), std::string(16, '\xff')};
  while (true) {
    const auto entries = co_await store.read_range(range, 1, deadline);
    if (!entries.ok() || entries->empty()) co_return entries.status();
    const std::string& key = entries->front().key;
    if (key >= key_prefix + 'a' && key < key_prefix + '{') {
      range.begin = key_prefix + '{';
      continue;
    }
    // The first key of another cluster is its head, or a day of its record of service.
    const std::string other_prefix = key.substr(0, key.rfind(key.ends_with("head") ? "head" : "day/"));
    const auto head = co_await store.read_range(KeyRange::for_key(other_prefix + "head"), 1, deadline);
    if (!head.ok()) co_return head.status();
    if (head->empty() || !wire::decode<LogHead>(head->front().value)) {
      co_return absl::FailedPreconditionError(fmt::format(
          "the controllers do not compact etcd, because it has the key {:?} outside key_prefix {:?}", key, key_prefix));
    }
    range.begin = other_prefix + '{';
  }
}

}  // namespace tierq
