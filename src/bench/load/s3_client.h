#pragma once

#include <deque>
#include <set>

#include "bench/load/request_signer.h"
#include "bench/stream/message_reader.h"

namespace tierq::load {

// Each tenant has a bucket of this name.
inline constexpr std::string_view kBucketName = "load";

struct S3ClientConfig {
  std::string address;

  // The signature covers the body of an upload of one stripe. A longer upload is streamed, and never hashed.
  bool signs_payloads = true;
  bool announces_timeouts = true;  // A preload always does.

  // Each tenant has connections of its own, until this many are idle.
  std::size_t max_idle_count = 0;
};

// An S3 client of one gateway, with one keep-alive connection for each request in flight. Requests finish by their
// deadlines. Errors are kCancelled if the connection closed before a response, and kDeadlineExceeded without a complete
// response by the deadline. Arguments must outlive the returned tasks.
class S3Client {
 public:
  // The arguments are the size of the body and its next bytes.
  using BodyConsumer = absl::FunctionRef<void(std::uint64_t size, std::string_view data)>;

  // `age` is the time since the stripe with index `stripe` was written.
  using StripeListener = absl::FunctionRef<void(std::uint32_t stripe, Duration age)>;

  // `runtime`, `connector` and `signer` outlive the client.
  S3Client(Runtime& runtime, const stream::Connector& connector, RequestSigner& signer, S3ClientConfig config)
      : runtime_(runtime), connector_(connector), signer_(signer), config_(std::move(config)) {}

  // Fails with kNotFound for a missing key.
  Task<Status> get_object(const native::ObjectRequest& request, BodyConsumer consume_body);

  // A preload creates the bucket if it is missing. `on_written` runs only for an object of several stripes.
  Task<Status> put_object(const native::ObjectRequest& request, Layout layout,
                          native::Client::StripeProducer produce_stripe, StripeListener on_written);

  Task<Status> delete_object(native::ObjectRequest request);

  // One page of the keys after `request.key`.
  Task<Result<native::KeyPage>> list_keys(const native::ObjectRequest& request);

 private:
  struct HttpConnection {
    std::unique_ptr<stream::ByteStream> stream;
    stream::MessageReader reader{*stream};
    const native::Credentials* user = nullptr;  // Of the last request, or null for a new connection.
  };

  // A request, and what its response yields.
  struct Call {
    const native::ObjectRequest& request;
    std::string_view method;
    std::string target;
    std::optional<Layout> layout;  // Of an upload.
    std::optional<native::Client::StripeProducer> produce_stripe;
    std::optional<BodyConsumer> consume_body;  // Gets the body of a success, in place of `body`.

    std::string body;
    std::string stripe_ages;
  };

  Task<Status> run_call(Call& call);
  Task<Status> send_request(HttpConnection& connection, const Call& call);
  Task<Status> read_response(HttpConnection& connection, Call& call);
  Status parse_error(const stream::MessageReader& reader, std::string_view body);
  std::unique_ptr<HttpConnection> take_connection(const native::Credentials* user, bool may_reuse);

  Runtime& runtime_;
  const stream::Connector& connector_;
  RequestSigner& signer_;
  S3ClientConfig config_;
  Duration clock_offset_{};                               // Learned from RequestTimeTooSkewed, as in the AWS SDKs.
  std::deque<std::unique_ptr<HttpConnection>> idle_;      // The most recently used is last.
  std::set<const native::Credentials*> bucket_creators_;  // The tenants whose CreateBucket is in progress.
};

}  // namespace tierq::load
