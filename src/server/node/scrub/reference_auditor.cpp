#include "server/node/scrub/reference_auditor.h"

#include <absl/strings/escaping.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/codec.h"
#include "runtime/concurrent_loop.h"
#include "runtime/storage_keys.h"
#include "server/node/index_prefetch.h"
#include "server/s3/schema.h"
#include "storage/protocol/record_reader.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr std::size_t kMaxConcurrency = 8;
constexpr Duration kLookupTimeout = 2s;
constexpr Duration kReadTimeout = 1min;

// An audit is repeated after this multiple of its duration, within the bounds below.
constexpr int kPauseFactor = 9;
constexpr Duration kMinPause = 2s;
constexpr Duration kMaxPause = 10min;

Bytes make_results_key() { return make_storage_key(KeySpace::kNodeMetadata, std::string_view("references")); }

bool is_auditor(const Membership* membership) { return membership != nullptr && membership->slot == 0; }

}  // namespace

ReferenceAuditor::ReferenceAuditor(NodeState node) : node_(node), shards_(node.maps), signal_(node.runtime) {
  const Bytes value = node_.storage.get(make_results_key()).value_or(std::nullopt).value_or("");
  for (const GroupResult& result : wire::decode<std::vector<GroupResult>>(value).value_or(std::vector<GroupResult>()))
    results_[result.group] = result;
  tasks_.spawn(run_audits());
}

ReferenceAuditor::GroupResult ReferenceAuditor::get_result(GroupId group) const {
  const auto result = results_.find(group);
  return result == results_.end() ? GroupResult{group} : result->second;
}

void ReferenceAuditor::save_result(GroupResult result) {
  const GroupResult previous = get_result(result.group);
  if (previous.abandonment_epoch == result.abandonment_epoch && previous.incomplete_count == result.incomplete_count)
    return;
  results_[result.group] = result;
  const auto results = std::views::values(results_);
  WriteBatch batch;
  batch.put(make_results_key(), wire::encode(std::vector<GroupResult>(results.begin(), results.end())));
  node_.storage.write(std::move(batch));
}

void ReferenceAuditor::handle_map_change(const MapChanges& changes) {
  const std::vector<Group>& groups = node_.maps.get_map().groups;
  if (changes.is_replaced)
    abandonment_epoch_ = std::ranges::max(groups, {}, &Group::abandonment_epoch).abandonment_epoch;
  for (const GroupId group : changes.groups)
    abandonment_epoch_ = std::max(abandonment_epoch_, groups[group].abandonment_epoch);
  if (abandonment_epoch_ == 0 && results_.empty()) return;
  for (const auto& [group, membership] : node_.memberships.get_memberships()) {
    const GroupResult result = get_result(group);
    if (is_auditor(membership.get()) && (result.abandonment_epoch != abandonment_epoch_ || result.incomplete_count > 0))
      schedules_[group].is_full |= result.incomplete_count > 0;
  }
  signal_.notify();
}

void ReferenceAuditor::request_full_audit() {
  for (const auto& [group, membership] : node_.memberships.get_memberships()) {
    if (is_auditor(membership.get())) schedules_[group] = {.is_full = true};
  }
  signal_.notify();
}

void ReferenceAuditor::handle_import() {
  if (abandonment_epoch_ == 0) return;
  for (const auto& [group, membership] : node_.memberships.get_memberships()) {
    if (!is_auditor(membership.get())) continue;
    save_result({.group = group, .incomplete_count = get_result(group).incomplete_count});
    schedules_[group].due_time = TimePoint::min();
  }
  signal_.notify();
}

void ReferenceAuditor::describe_results(NodeReport& report) const {
  for (const auto& [group, schedule] : schedules_) {
    if (!is_auditor(node_.memberships.find_membership(group))) continue;
    const GroupResult result = get_result(group);
    report.incomplete_object_count += result.incomplete_count;
    if (result.abandonment_epoch != abandonment_epoch_) ++report.unaudited_group_count;
  }
}

Task<> ReferenceAuditor::run_audits() {
  while (true) {
    co_await signal_.wait_until(schedules_.empty() ? kNever : node_.runtime.now() + kMinPause);
    absl::erase_if(schedules_,
                   [this](const auto& entry) { return !is_auditor(node_.memberships.find_membership(entry.first)); });
    if (schedules_.empty()) continue;
    for (const MembershipPtr& membership : node_.memberships.list_memberships()) {
      const GroupId group = membership->membership_interval.group;
      const TimePoint start_time = node_.runtime.now();
      if (!schedules_.contains(group) || schedules_[group].due_time > start_time || !membership->is_synced()) continue;
      const bool is_full = schedules_[group].is_full;
      const Status status = co_await audit_group(membership, is_full);
      const GroupResult result = get_result(group);
      if (status.ok() && result.incomplete_count == 0 && result.abandonment_epoch == abandonment_epoch_) {
        schedules_.erase(group);
        continue;
      }
      const TimePoint now = node_.runtime.now();
      schedules_[group] = {now + std::clamp(kPauseFactor * (now - start_time), kMinPause, kMaxPause),
                           is_full || result.incomplete_count > 0};
    }
  }
}

Task<Status> ReferenceAuditor::audit_group(MembershipPtr membership, bool is_full) {
  GroupResult result{membership->membership_interval.group, abandonment_epoch_};
  const std::uint64_t import_count = node_.memberships.get_import_count();
  const bool logs_objects = get_result(result.group).incomplete_count == 0;
  // An abandoned group can return to an earlier record, whose stripes were collected in any group.
  is_full = is_full || node_.maps.get_map().groups[result.group].abandonment_epoch != 0;
  for (std::optional<Bytes> begin = Bytes(); begin; co_await sleep_for(node_.runtime, kSlowStepInterval)) {
    co_await prefetch_record_page(node_, membership->membership_interval, *begin, kStepSize);
    if (!membership->is_current) co_return absl::CancelledError("the node left the group");
    const Result<RecordPage> page = node_.records.scan_records(membership->membership_interval, *begin, kStepSize);
    if (!page.ok()) co_return page.status();
    const auto audit_record = [&](std::size_t index) -> Task<Status> {
      const auto& [key, record] = page->records[index];
      const Status status = co_await check_object(key, record, is_full);
      if (!absl::IsNotFound(status)) co_return status;
      // The stripes and parts of a replaced object are collected.
      const Result<Record> current = co_await read_record(key);
      if (!current.ok() && !absl::IsNotFound(current.status())) co_return current.status();
      if (!current.ok() || current->version != record.version) co_return absl::OkStatus();
      ++result.incomplete_count;
      std::string_view name = key;
      const auto tenant = consume_key_part<TenantId>(name);
      if (logs_objects) {
        node_.runtime.get_logger().error("the key {} of tenant {} has lost a stripe or a part",
                                         std::string(absl::CHexEscape(Bytes(name))), tenant);
      }
      co_return absl::OkStatus();
    };
    const Status status = co_await run_concurrently(node_.runtime, page->records.size(), kMaxConcurrency, audit_record);
    if (!status.ok()) co_return status;
    begin = page->next_key;
  }
  if (import_count != node_.memberships.get_import_count()) result.abandonment_epoch = 0;
  save_result(result);
  co_return absl::OkStatus();
}

// A part counts only through a manifest. No completion accepts an incomplete one.
Task<Status> ReferenceAuditor::check_object(const Bytes& key, const Record& record, bool is_full) {
  const std::string_view name = std::string_view(key).substr(std::min(key.size(), sizeof(TenantId)));
  if (!record.exists || (!is_full && record.version.epoch >= abandonment_epoch_) ||
      (name.starts_with(s3::kPartKeyPrefix) && s3::parse_part_key(name).ok()))
    co_return absl::OkStatus();
  const Status status = co_await check_tail_stripes(key, record, is_full);
  if (!status.ok() || !name.starts_with(s3::kObjectKeyPrefix)) co_return status;
  co_return co_await check_parts(key, record, is_full);
}

Task<Status> ReferenceAuditor::check_tail_stripes(const Bytes& key, const Record& head, bool is_full) {
  const ClusterMap& map = node_.maps.get_map();
  for (std::uint32_t stripe = 1; head.whole_layout && stripe < head.whole_layout->get_stripe_count(); ++stripe) {
    const Bytes stripe_key = make_tail_stripe_key(key, head.version, stripe);
    if (!is_full && map.groups[node_.memberships.locate_key(stripe_key).get_group()].abandonment_epoch == 0) continue;
    if (const Result<Record> record = co_await read_record(stripe_key); !record.ok()) co_return record.status();
  }
  co_return absl::OkStatus();
}

Task<Status> ReferenceAuditor::check_parts(const Bytes& key, const Record& record, bool is_full) {
  const Result<s3::ObjectMetadata> metadata = s3::decode_stored<s3::ObjectMetadata>(record.metadata);
  if (!metadata.ok() || metadata->part_count == 0) co_return absl::OkStatus();
  const StripeRef stripe{key, record, 0};
  const IoContext context{.io_class = IoClass::kScrub, .deadline = node_.runtime.now() + kReadTimeout};
  ShardHolders holders = co_await shards_.locate_shards(stripe, context.io_class, context.deadline);
  const Result<Bytes> content =
      co_await shards_.read_slice(stripe, {0, record.layout.get_stripe_size(0)}, std::move(holders), context);
  if (!content.ok()) co_return absl::UnavailableError(content.status().message());
  const s3::Manifest manifest = s3::decode_stored<s3::Manifest>(*content).value_or(s3::Manifest());
  for (const Bytes& name : s3::make_part_keys(metadata->upload_id, manifest)) {
    const Bytes part_key = key.substr(0, sizeof(TenantId)) + name;
    const Result<Record> part = co_await read_record(part_key);
    if (!part.ok()) co_return part.status();
    if (Status status = co_await check_tail_stripes(part_key, *part, is_full); !status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

Task<Result<Record>> ReferenceAuditor::read_record(const Bytes& key) {
  Result<Lookup> lookup = co_await look_up_record(node_.maps, key, {.deadline = node_.runtime.now() + kLookupTimeout});
  if (!lookup.ok()) co_return absl::UnavailableError(lookup.status().message());
  if (!lookup->record.exists) co_return absl::NotFoundError("the key has no record");
  co_return std::move(lookup->record);
}

}  // namespace tierq
