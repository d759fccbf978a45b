#pragma once

#include <map>

#include "server/controller/log/poll_queue.h"

namespace tierq {

// Answers the long polls for one feed. It sends a bounded amount per event-loop pass, so that heartbeats and renewals
// go on while 1,000 readers download the map.
template <typename Request>
class FeedServer {
 public:
  FeedServer(Runtime& runtime, FeedSource& feed)
      : runtime_(runtime),
        feed_(feed),
        idle_polls_([this](const Request& request, const auto& responder) { queue_reply(request, responder); }),
        timer_(runtime.get_timers(), [this] { send_replies(); }) {}

  [[nodiscard]] bool has_changes(const FeedCursor& cursor) const { return cursor.version < feed_.get_version(); }

  void handle_poll(const Request& request, const rpc::Responder<Request>& responder) {
    if (has_changes(request.cursor)) {
      queue_reply(request, responder);
    } else {
      idle_polls_.add_poll(request, responder, runtime_.now());
    }
  }

  // For a reader that needs a map with groups. The refusal makes it search all controllers, so if `waits`, it is sent
  // only by `send_refusals` or at the poll's timeout.
  void refuse_until_groups(const Request& request, const rpc::Responder<Request>& responder, bool waits) {
    refused_polls_.add_poll(request, responder, runtime_.now());
    if (!waits) send_refusals();
  }
  void send_refusals() { refused_polls_.answer_all(); }

  // Call after the feed has changed.
  void answer_all() { idle_polls_.answer_all(); }

  // A reader whose turn has not come gets an empty update before its own timeout, and asks again.
  void answer_expired(TimePoint now) {
    idle_polls_.answer_expired(now);
    refused_polls_.answer_expired(now);
    std::erase_if(replies_, [&](const auto& entry) {
      if (entry.second.expiry > now) return false;
      entry.second.responder.send_reply({.latest_version = feed_.get_version()});
      return true;
    });
  }

 private:
  static constexpr std::size_t kBytesPerPass = 512 * kKiB;
  static constexpr Duration kPassDelay = 50us;

  struct PendingReply {
    Request request;
    rpc::Responder<Request> responder;
    TimePoint expiry;
  };

  // Deltas go first, because requests wait for them. The download that is furthest along is next, so that the readers
  // finish, and decode their snapshots, one after another.
  void queue_reply(const Request& request, const rpc::Responder<Request>& responder) {
    const FeedCursor& cursor = request.cursor;
    const std::uint64_t priority =
        feed_.needs_snapshot(cursor) ? cursor.snapshot_offset : std::numeric_limits<std::uint64_t>::max();
    replies_.emplace(priority, PendingReply{request, responder, runtime_.now() + control::kLongPollTimeout});
    if (!timer_.is_pending()) timer_.start_at(runtime_.now());
  }

  void send_replies() {
    for (std::size_t size = 0; size < kBytesPerPass && !replies_.empty(); replies_.erase(replies_.begin())) {
      const PendingReply& reply = replies_.begin()->second;
      const Result<FeedUpdate> update = feed_.read_update(reply.request.cursor, reply.request.attachment_version);
      reply.responder.send_result(update);
      if (!update.ok()) continue;
      if (update->attachment) size += update->attachment->data.size();
      if (update->chunk) size += update->chunk->data.size();
      for (const Bytes& delta : update->deltas) size += delta.size();
    }
    if (!replies_.empty()) timer_.start_at(runtime_.now() + kPassDelay);
  }

  Runtime& runtime_;
  FeedSource& feed_;
  PollQueue<Request> idle_polls_;
  PollQueue<Request> refused_polls_{[](const Request& /*request*/, const auto& responder) {
    responder.send_error(absl::UnavailableError("the cluster has no groups yet"));
  }};
  std::multimap<std::uint64_t, PendingReply, std::greater<>> replies_;
  Timer timer_;
};

}  // namespace tierq
