#include "net/native/client.h"

#include "net/rpc/call.h"

namespace tierq::native {
namespace {

// The gateway's deadline precedes the client's by a tenth of the timeout, up to this, so that its reply arrives in
// time.
constexpr Duration kMaxReplyMargin = 250ms;

Status make_timeout_error(const rpc::Peer& peer) {
  return absl::DeadlineExceededError("no reply from " + peer.get_address() + " by the deadline");
}

// Calls `make_request(stripe)` for stripes 1 to `stripe_count` - 1 within the stripe window, and `on_reply(stripe,
// reply)` for each reply. Ends at the first failure.
template <typename Request>
Task<Status> transfer_stripes(rpc::Peer& peer, std::uint32_t stripe_count, TimePoint deadline, auto make_request,
                              auto on_reply) {
  // A `CallSet` keeps an entry per call, so a long object gets a new one after each batch.
  constexpr std::uint32_t kBatchSize = 1024;
  for (std::uint32_t begin = 1; begin < stripe_count; begin += kBatchSize) {
    const std::uint32_t count = std::min(kBatchSize, stripe_count - begin);
    rpc::CallSet<Request> calls(peer.get_client());
    std::vector<bool> finished(count);
    std::uint32_t started_count = 0;
    for (std::uint32_t lowest = 0; lowest < count;) {
      for (; started_count < std::min(count, lowest + kStripeWindow); ++started_count) {
        calls.start_call(started_count, peer, make_request(begin + started_count));
      }
      auto outcome = co_await calls.wait_for_outcome(deadline);
      if (!outcome) co_return make_timeout_error(peer);
      if (!outcome->result.ok()) co_return outcome->result.status();
      on_reply(begin + outcome->tag, std::move(*outcome->result));
      finished[outcome->tag] = true;
      while (lowest < count && finished[lowest]) ++lowest;
    }
  }
  co_return absl::OkStatus();
}

}  // namespace

Duration get_gateway_timeout(Duration timeout) { return timeout - std::min(timeout / 10, kMaxReplyMargin); }

Client::Client(rpc::Peer& peer) : peer_(peer), runtime_(peer.get_client().get_runtime()), origin_(runtime_.now()) {}

Task<Status> Client::fetch_challenge(TimePoint deadline) {
  const std::uint64_t connection = peer_.get_disconnect_count();
  Result<Challenge> challenge = co_await rpc::call(peer_, GetChallenge{runtime_.now() - origin_}, deadline);
  if (!challenge.ok()) co_return challenge.status();
  if (connection != peer_.get_disconnect_count()) {
    co_return absl::UnavailableError("lost the connection to " + peer_.get_address());
  }
  if (challenge->nonce != nonce_) proofs_.clear();
  nonce_ = std::move(challenge->nonce);
  challenge_connection_ = connection;
  co_return absl::OkStatus();
}

RequestHeader Client::make_header(ObjectRequest& request) {
  const auto [proof, inserted] = proofs_.try_emplace(request.credentials->secret_key);
  if (inserted) proof->second = compute_proof(request.credentials->secret_key, nonce_);
  const TimePoint now = runtime_.now();
  const Duration timeout = std::min(request.deadline - now, kMaxTimeout);
  return {.access_key = request.credentials->access_key,
          .proof = proof->second,
          .key = std::move(request.key),
          .timeout = get_gateway_timeout(timeout),
          .send_time = now - origin_,
          .preload = request.preload};
}

Task<Status> Client::get_object(ObjectRequest request, StripeConsumer consume_stripe) {
  if (!is_connected()) {
    if (Status status = co_await fetch_challenge(request.deadline); !status.ok()) co_return status;
  }
  const Result<GetReply> first = co_await rpc::call(peer_, Get{make_header(request)}, request.deadline);
  if (!first.ok()) co_return first.status();
  if (!first->layout.is_valid()) co_return absl::InternalError("the gateway sent an invalid layout");
  consume_stripe(first->layout, 0, first->data);
  if (first->layout.get_stripe_count() == 1) co_return absl::OkStatus();
  const Status status = co_await transfer_stripes<ReadStripe>(
      peer_, first->layout.get_stripe_count(), request.deadline,
      [&](std::uint32_t stripe) { return ReadStripe{.stream_id = first->stream_id, .stripe = stripe}; },
      [&](std::uint32_t stripe, const StripeData& reply) { consume_stripe(first->layout, stripe, reply.data); });
  peer_.send_one_way(CloseStream{first->stream_id});
  co_return status;
}

Task<Status> Client::put_object(ObjectRequest request, Layout layout, StripeProducer produce_stripe,
                                StripeListener on_written) {
  if (!is_connected()) {
    if (Status status = co_await fetch_challenge(request.deadline); !status.ok()) co_return status;
  }
  const Result<PutReply> first = co_await rpc::call(
      peer_, Put{.header = make_header(request), .layout = layout, .data = produce_stripe(0)}, request.deadline);
  if (!first.ok()) co_return first.status();
  on_written(0);
  if (layout.get_stripe_count() == 1) co_return absl::OkStatus();
  const Status status = co_await transfer_stripes<WriteStripe>(
      peer_, layout.get_stripe_count(), request.deadline,
      [&](std::uint32_t stripe) {
        return WriteStripe{.stream_id = first->stream_id, .stripe = stripe, .data = produce_stripe(stripe)};
      },
      [&](std::uint32_t stripe, EmptyReply /*reply*/) { on_written(stripe); });
  if (!status.ok()) {
    peer_.send_one_way(CloseStream{first->stream_id});
    co_return status;
  }
  co_return (co_await rpc::call(peer_, Commit{first->stream_id}, request.deadline)).status();
}

Task<Status> Client::delete_object(ObjectRequest request) {
  if (!is_connected()) {
    if (Status status = co_await fetch_challenge(request.deadline); !status.ok()) co_return status;
  }
  co_return (co_await rpc::call(peer_, Delete{make_header(request)}, request.deadline)).status();
}

Task<Result<KeyPage>> Client::list_keys(ObjectRequest request) {
  if (!is_connected()) {
    if (Status status = co_await fetch_challenge(request.deadline); !status.ok()) co_return status;
  }
  co_return co_await rpc::call(peer_, List{make_header(request)}, request.deadline);
}

}  // namespace tierq::native
