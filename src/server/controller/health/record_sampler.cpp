#include "server/controller/health/record_sampler.h"

#include <fmt/format.h>

#include "control/client/map_client.h"
#include "net/rpc/call.h"
#include "storage/protocol/merge_messages.h"

namespace tierq {
namespace {

constexpr std::uint32_t kPageSize = 256;
constexpr Duration kPageTimeout = 1s;

RecordSample sum_records(const RecordPage& page, const DiskProfile& profile) {
  RecordSample sample{.record_count = page.records.size(), .next_key = page.next_key};
  for (const auto& [key, record] : page.records) {
    const Layout& layout = record.layout;
    if (!record.exists) continue;
    const std::uint32_t last_stripe = layout.get_stripe_count() - 1;
    const std::uint64_t size =
        (last_stripe * layout.get_modeled_shard_size(0)) + layout.get_modeled_shard_size(last_stripe);
    sample.shard_bytes += size * layout.get_shard_count();
    (layout.is_small() ? sample.small_object_cost : sample.stripe_cost) +=
        profile.get_io_cost(size) + (last_stripe * profile.io_time);
  }
  return sample;
}

}  // namespace

Task<> sample_records(rpc::Client& client, const ClusterMap& map, control::SampleRecords request,
                      rpc::Responder<control::SampleRecords> responder) {
  if (request.group >= map.groups.size()) {
    responder.send_error(absl::InvalidArgumentError(fmt::format("group {} does not exist", request.group)));
    co_return;
  }
  auto members = map.groups[request.group].disks;
  client.get_runtime().get_random().shuffle(members);
  const auto* const member = std::ranges::find_if(members, [&](DiskId disk) { return map.is_disk_up(disk); });
  const DiskProfile profile = map.disk_profile;
  Result<MergeReply> reply = absl::UnavailableError("no member is up");
  if (member != members.end()) {
    const ScanRecords scan{request.group, map.get_group_epoch(request.group), std::move(request.begin), kPageSize};
    reply = co_await rpc::call(client.get_peer(map.nodes[member->node].address, get_server_name(member->node)), scan,
                               client.get_runtime().now() + kPageTimeout);
  }
  if (reply.ok() && reply->state != MemberState::kJoining) {
    responder.send_reply(sum_records(reply->page, profile));
  } else {
    responder.send_error(
        absl::UnavailableError(fmt::format("cannot sample the records of group {}: {}", request.group,
                                           reply.ok() ? "the member is joining" : get_message(reply.status()))));
  }
}

}  // namespace tierq
