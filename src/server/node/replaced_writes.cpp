#include "server/node/replaced_writes.h"

#include <algorithm>

namespace tierq {
namespace {

constexpr std::size_t kMaxVersionCount = 65'536;

}  // namespace

ReplacedWrites::ReplacedWrites(NodeState node, rpc::Server& server) : node_(node) {
  server.register_handler<CheckUnstoredWrites>(
      [this](const CheckUnstoredWrites& request, auto responder) { responder.send_result(check_writes(request)); });
}

void ReplacedWrites::record_change(const Record& previous, const Record& record) {
  if (!previous.exists || !previous.position || previous.version == record.version) return;
  if (versions_.size() == kMaxVersionCount) {
    first_complete_epoch_ = std::max(first_complete_epoch_, versions_.front().epoch + 1);
    versions_.pop_front();
  }
  versions_.push_back(previous.version);
}

Result<CheckUnstoredWrites::Reply> ReplacedWrites::check_writes(const CheckUnstoredWrites& request) {
  const GroupId group = node_.memberships.locate_key(request.key).get_group();
  const Result<Membership*> member = node_.memberships.find_member(group, request.group_epoch);
  if (!member.ok()) return member.status();
  const Result<Record> record = node_.records.get_record((*member)->tenure, request.key);
  if (!record.ok()) return record.status();
  const auto is_stored = [&](const Rank& write) {
    return (record->exists && record->version == write.version) ||
           std::ranges::find(versions_, write.version) != versions_.end();
  };
  if (std::ranges::any_of(request.writes, is_stored)) return CheckUnstoredWrites::Reply{.is_stored = true};
  const auto is_unstored = [&](const Rank& write) {
    return record->get_rank().position > write.position && write.version.epoch >= first_complete_epoch_;
  };
  return CheckUnstoredWrites::Reply{.is_unstored = std::ranges::all_of(request.writes, is_unstored)};
}

}  // namespace tierq
