#pragma once

#include <functional>

#include "control/client/controller_link.h"
#include "control/client/messages.h"

namespace tierq {

// Keeps one long poll for a feed open at the controller of `link`.
template <typename Request>
class FeedWatcher {
 public:
  // `apply_update` returns true if the cursor of `reader` advanced. For `requires_groups`, see `control::WatchFeed`.
  FeedWatcher(ControllerLink& link, const FeedReader& reader, std::function<bool(const FeedUpdate&)> apply_update,
              bool requires_groups = false)
      : link_(link), reader_(reader), apply_update_(std::move(apply_update)), requires_groups_(requires_groups) {
    // A poll at a paused controller would otherwise last until its timeout.
    link.add_listener([this] {
      if (link_.get_peer() == std::exchange(peer_, link_.get_peer())) return;
      scope_.cancel_all();
      scope_.spawn(run_polls());
    });
    link.start_search();
  }

  // An error from when a controller refuses the reader because its own state lacks versions that some process has
  // seen, until a controller has all of the reader's. The process must neither serve nor collect meanwhile.
  [[nodiscard]] const Status& get_refusal() const { return refusal_; }

 private:
  static constexpr Duration kReplyTimeout = control::kLongPollTimeout + 500ms;
  static constexpr Duration kRetryDelay = 50ms;
  static constexpr Duration kRefusalDelay = 500ms;

  Task<> run_polls() {
    Runtime& runtime = link_.get_runtime();
    while (true) {
      if (reader_.get_cursor().cluster_id != 0) link_.set_cluster_id(reader_.get_cursor().cluster_id);
      link_.set_incarnation_id(reader_.get_expected_incarnation_id());
      co_await link_.wait_for_peer(kNever);  // A recovery may prepare the reader meanwhile.
      const Request request{reader_.get_cursor(), requires_groups_, reader_.get_attachment().version,
                            reader_.get_expected_incarnation_id()};
      const Result<FeedUpdate> update = co_await link_.call_controller(request, kReplyTimeout, kNever);
      if (update.ok() && update->latest_version >= reader_.get_cursor().version) refusal_ = absl::OkStatus();
      if (update.ok() && (apply_update_(*update) || update->latest_version <= reader_.get_cursor().version)) continue;
      const bool is_refused = !update.ok() && !is_transient(update.status());
      if (is_refused && refusal_ != update.status()) {
        runtime.get_logger().error("the controller refuses updates: {}", get_message(update.status()));
        refusal_ = update.status();
      }
      if (is_refused) link_.start_search();
      co_await sleep_for(runtime, is_refused ? kRefusalDelay : kRetryDelay);
    }
  }

  ControllerLink& link_;
  const FeedReader& reader_;
  std::function<bool(const FeedUpdate&)> apply_update_;
  bool requires_groups_;
  rpc::Peer* peer_ = nullptr;
  Status refusal_;
  TaskScope scope_;
};

}  // namespace tierq
