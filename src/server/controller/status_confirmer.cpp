#include "server/controller/status_confirmer.h"

#include <algorithm>

namespace tierq {
namespace {

// Longer than the failure detector's timeout, and shorter than the client's.
constexpr Duration kTimeout = 1250ms;

constexpr std::size_t kMaxRequestCount = 1024;

}  // namespace

void StatusConfirmer::add_request(Callback callback) {
  if (last_id_ == 0) last_id_ = runtime_.get_random().draw_bits() >> 1U;
  requests_.push_back({++last_id_, runtime_.now() + kTimeout, std::move(callback)});
  finish_requests();
}

std::uint64_t StatusConfirmer::record_heartbeat(const control::Heartbeat& heartbeat) {
  const NodeId node = heartbeat.identity.id;
  const std::uint64_t id = heartbeat.confirmation_id.value_or(last_id_);
  if (node < map_.nodes.size() && map_.nodes[node].process_id == heartbeat.process_id && id <= last_id_) {
    confirmed_ids_.resize(map_.nodes.size());
    confirmed_ids_[node] = std::max(confirmed_ids_[node], id);
  }
  return last_id_;
}

void StatusConfirmer::finish_requests() {
  while (!requests_.empty()) {
    Request& request = requests_.front();
    const std::uint32_t silent_count = count_silent_nodes(request.id);
    if (silent_count > 0 && runtime_.now() < request.deadline && requests_.size() <= kMaxRequestCount) return;
    request.callback(silent_count);
    requests_.pop_front();
  }
}

std::uint32_t StatusConfirmer::count_silent_nodes(std::uint64_t request_id) const {
  std::uint32_t count = 0;
  for (std::size_t node = 0; node < map_.nodes.size(); ++node) {
    if (map_.nodes[node].up && (node >= confirmed_ids_.size() || confirmed_ids_[node] < request_id)) ++count;
  }
  return count;
}

}  // namespace tierq
