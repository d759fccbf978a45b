#include "scheduling/resources/start_window.h"

#include <algorithm>
#include <cmath>

namespace tierq {
namespace {

// Per round. The busiest node takes part in a minority of the rounds, so a long queue counts most. A smaller window
// grows faster, so those of the gateways converge.
constexpr double kQueueDecrease = 1;
constexpr double kLatenessDecrease = 0.25;
constexpr double kIncreaseFactor = 2;

constexpr double kBatchingSizePerPeer = 2;

constexpr int kAgeSmoothing = 8;
constexpr int kLifetimeFactor = 4;
constexpr Duration kMinSlotLifetime = 2ms;
constexpr Duration kMaxSlotLifetime = 200ms;

}  // namespace

StartWindow::Slot::Slot(StartWindow& window) : window_(window), start_time_(window.runtime_.now()) {
  window_.slots_.push_back(*this);
  if (static_cast<double>(window_.slots_.size()) >= window_.size_) window_.is_closed_ = true;
}

StartWindow::Slot::~Slot() {
  if (!is_linked()) return;
  window_.slots_.erase(window_.slots_.iterator_to(*this));
  if (!window_.is_closed_ || !window_.may_reopen()) return;
  window_.is_closed_ = false;
  window_.on_room_();
}

void StartWindow::Slot::record_finish(const CpuDelay& delay) {
  window_.finish_time_ = window_.runtime_.now();
  const Duration age = window_.finish_time_ - start_time_;
  window_.mean_age_ += (std::min(age, kMaxSlotLifetime) - window_.mean_age_) / kAgeSmoothing;
  double& size = window_.size_;
  if (delay.queue_wait > kTargetDelay) {
    size = std::max(size - kQueueDecrease, kMinSize);
  } else if (delay.lateness > kTargetDelay && size >= window_.batching_size_) {
    size -= kLatenessDecrease;
  } else if (size < 2.0 * static_cast<double>(window_.slots_.size())) {
    size += kIncreaseFactor / std::sqrt(size);
  }
}

void StartWindow::set_peer_count(std::size_t count) {
  batching_size_ = kMinBatchingSize + (kBatchingSizePerPeer * static_cast<double>(count));
}

bool StartWindow::has_progress() const { return finish_time_ > runtime_.now() - kMaxSlotLifetime; }

bool StartWindow::may_reopen() const {
  const double batch_size = is_batching_ ? std::min(size_, batching_size_) / 2 : 0;
  return static_cast<double>(slots_.size()) + batch_size < size_;
}

Duration StartWindow::get_slot_lifetime() const {
  return std::clamp(kLifetimeFactor * mean_age_, kMinSlotLifetime, kMaxSlotLifetime);
}

bool StartWindow::expire_slots() {
  const TimePoint now = runtime_.now();
  while (!may_reopen() && get_expiry() <= now) slots_.pop_front();
  is_closed_ = !may_reopen();
  return !is_closed_;
}

}  // namespace tierq
