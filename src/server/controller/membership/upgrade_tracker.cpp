#include "server/controller/membership/upgrade_tracker.h"

#include <fmt/format.h>

#include <algorithm>

#include "control/client/messages.h"
#include "control/client/release_check.h"

namespace tierq {
namespace {

// Every running process calls the leader about once a second, and finds a new leader within two.
constexpr Duration kBlockerTimeout = 4s;

constexpr std::size_t kMaxListedBlockerCount = 8;

template <typename Request>
std::optional<Request> decode_request(const rpc::EarlierReleaseRequest& request) {
  Request decoded{};
  if (request.type != Request::kType || wire::decode_message(request.body, decoded) != wire::DecodeResult::kOk)
    return std::nullopt;
  return decoded;
}

// Yields a value for the periodic request that only one role sends.
std::optional<std::string> identify_sender(const rpc::EarlierReleaseRequest& request) {
  if (const auto heartbeat = decode_request<control::Heartbeat>(request))
    return fmt::format("node {} at {}", heartbeat->identity.id, heartbeat->identity.address);
  if (const auto poll = decode_request<control::WatchMap>(request); poll && poll->requires_groups)
    return fmt::format("a gateway on {}", request.client_host);
  if (const auto probe = decode_request<control::FindLeader>(request); probe && probe->was_answered)
    return fmt::format("a controller on {}", request.client_host);
  return std::nullopt;
}

bool is_obsolete(const rpc::EarlierReleaseRequest& request) {
  const auto heartbeat = decode_request<control::Heartbeat>(request);
  return (heartbeat && !heartbeat->confirmation_id) || lacks_field(request, &control::WatchMap::requires_groups) ||
         lacks_field(request, &control::WatchTenants::requires_groups);
}

}  // namespace

// Earlier releases show the text of kUnauthenticated when they find no leader, and that of no other code.
Status UpgradeTracker::check_request(const rpc::EarlierReleaseRequest& request) {
  // A state without groups may stand in for a lost etcd, whose cluster need not be finalized.
  if (!map_.groups.empty() && request.release_number < get_min_release_number(map_.format_version))
    return absl::UnauthenticatedError(kFinalizedReleaseError);
  if (is_obsolete(request)) return absl::UnauthenticatedError(kObsoleteReleaseError);
  if (const std::optional<std::string> sender = identify_sender(request))
    blocker_expiries_[*sender + " runs " + get_release_name(request.release_number)] = runtime_.now() + kBlockerTimeout;
  return absl::OkStatus();
}

void UpgradeTracker::update_role(bool is_leader) {
  const TimePoint now = runtime_.now();
  leading_since_ = is_leader ? std::min(leading_since_, now) : kNever;
  std::erase_if(blocker_expiries_, [&](const auto& entry) { return entry.second <= now; });
}

UpgradeStatus UpgradeTracker::get_status() const {
  UpgradeStatus status{.is_finalized = map_.is_upgrade_finalized(), .knows_format6 = true};
  for (const auto& [description, expiry] : blocker_expiries_) status.blockers.push_back(description);
  if (status.blockers.size() > kMaxListedBlockerCount) {
    status.blockers.resize(kMaxListedBlockerCount);
    status.blockers.push_back(fmt::format("and {} more", blocker_expiries_.size() - kMaxListedBlockerCount));
  }
  return status;
}

Status UpgradeTracker::check_finalizable() const {
  if (map_.is_upgrade_finalized()) return absl::OkStatus();
  if (!blocker_expiries_.empty()) {
    return absl::FailedPreconditionError(
        fmt::format("cannot finalize the upgrade: {}. A process counts until {} s after it has stopped",
                    fmt::join(get_status().blockers, "; "), to_seconds(kBlockerTimeout)));
  }
  if (leading_since_ > runtime_.now() - kBlockerTimeout)
    return absl::UnavailableError("the new leader has not heard from every process yet");
  return absl::OkStatus();
}

}  // namespace tierq
