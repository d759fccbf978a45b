#include "server/controller/log/election.h"

#include "control/client/messages.h"
#include "net/rpc/call.h"

namespace tierq {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kMaxPollDuration = 300ms;  // A longer poll has spanned a pause.
constexpr Duration kErrorDelay = 1s;

// Doubled for each term in a row that ended without progress, in case the leaders are slow and not dead.
constexpr Duration kTakeoverTimeout = 600ms;
constexpr std::uint32_t kMaxDoublingCount = 4;

// A leader writes every 200 ms, so this delays no takeover from one that has stopped.
constexpr Duration kProbeTimeout = kTakeoverTimeout - 200ms;

// The leader creates the groups in one event, which takes about 1 ms per node. Nothing is served before that.
constexpr Duration kCreationTimePerNode = 5ms;

}  // namespace

// A leader whose writes are slow still answers, and keeps its role.
Task<> Election::run_probes() {
  while (true) {
    const TimePoint start_time = runtime_.now();
    if (const std::string& address = log_.get_head().leader_address; !address.empty()) {
      const auto reply = co_await rpc::call(
          client_.get_peer(address), control::FindLeader{.was_answered = was_answered_}, start_time + kProbeTimeout);
      was_answered_ = reply.ok();
      if (reply.ok() && reply->is_leader && reply->cluster_id == state_.get_map().cluster_id) {
        probe_silence_ = Duration::zero();
        reply_time_ = runtime_.now();
      } else if (!absl::IsDeadlineExceeded(reply.status())) {
        probe_silence_.reset();
      }
    }
    co_await sleep_until(runtime_, start_time + kPollInterval);
  }
}

Task<Duration> Election::win_leadership(std::string address) {
  Revision revision = -1;
  TimePoint change_time = runtime_.now();
  Duration silence{};  // Excludes pauses of this process, which may have paused the leader too.
  probe_silence_.reset();
  TaskScope probes;
  probes.spawn(run_probes());
  for (TimePoint poll_time = runtime_.now();;) {
    const Status status = co_await log_.catch_up();
    const Duration elapsed = std::min(runtime_.now() - poll_time, kMaxPollDuration);
    silence += elapsed;
    if (probe_silence_) probe_silence_ = std::min(*probe_silence_ + elapsed, runtime_.now() - reply_time_);
    poll_time = runtime_.now();
    if (absl::IsDataLoss(status)) {
      runtime_.get_logger().error("cannot follow the log in the consensus store: {}", get_message(status));
      co_await sleep_for(runtime_, kErrorDelay);
    }
    if (!status.ok()) continue;
    has_caught_up_ = true;
    if (revision != log_.get_head_revision()) {
      revision = log_.get_head_revision();
      change_time = runtime_.now();
      silence = {};
    }
    const LogHead& head = log_.get_head();
    const std::uint32_t doubling_count = std::clamp(head.short_term_count, 1U, kMaxDoublingCount + 1) - 1;
    const bool is_overdue = silence >= kTakeoverTimeout * (1 << doubling_count);
    // Such a controller needs only the consensus store to lead. It then follows any leader that answers its probes.
    if (log_.has_obsolete_writer())
      runtime_.get_logger().error("replacing the leader at {}, which runs 0.5.0: upgrade it", head.leader_address);
    const bool is_vacant = head.leader_address.empty() || log_.has_obsolete_writer();
    const Duration creation_time = state_.get_map().groups.empty() ? kCreationTimePerNode * initial_node_count_ : 0s;
    const bool is_alive = probe_silence_ && *probe_silence_ <= kProbeTimeout + creation_time;
    if ((is_vacant || (is_overdue && !is_alive)) && co_await log_.acquire_leadership(address)) {
      co_return runtime_.now() - change_time;
    }
    co_await sleep_until(runtime_, poll_time + kPollInterval);
  }
}

}  // namespace tierq
