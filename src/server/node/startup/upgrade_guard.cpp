#include "server/node/startup/upgrade_guard.h"

#include "control/client/release_check.h"
#include "storage/protocol/messages.h"

namespace tierq {

UpgradeGuard::UpgradeGuard(rpc::Server& server, MapClient& maps, NodeMetadata& metadata, Storage& storage)
    : map_(maps.get_map()), metadata_(metadata), storage_(storage) {
  server.set_release_check([this](const rpc::EarlierReleaseRequest& request) { return check_request(request); });
  maps.add_listener([this] { raise_format_version(); });
}

Status UpgradeGuard::check_request(const rpc::EarlierReleaseRequest& request) const {
  if (request.release_number < get_min_release_number(metadata_.format_version))
    return absl::UnavailableError(kFinalizedReleaseError);
  if (lacks_field(request, &ReadRecord::accepts_joining) || lacks_field(request, &CommitRecord::is_last_vote))
    return absl::UnavailableError(kObsoleteReleaseError);
  return absl::OkStatus();
}

void UpgradeGuard::raise_format_version() {
  // A map without groups may stand in for the lost etcd of a cluster that is not finalized.
  if (map_.groups.empty() || !map_.has_format4()) return;
  const std::uint32_t format_version = std::max(map_.format_version, kLogFormatVersion);
  if (metadata_.format_version >= format_version) return;
  metadata_.format_version = format_version;
  WriteBatch batch;
  stage_node_metadata(batch, metadata_);
  // After a failed write, the storage takes no other until the node has reopened it.
  storage_.write(std::move(batch), [](const Status& /*status*/) {});
}

}  // namespace tierq
