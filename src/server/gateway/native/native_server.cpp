#include "server/gateway/native/native_server.h"

#include <fmt/format.h>

#include "control/metering/usage_meter.h"

namespace tierq {
namespace {

// Bounds how often a get starts over because its version was overwritten and collected.
constexpr int kMaxOpenCount = 8;

constexpr Duration kDrainRetryDelay = 100ms;

Status make_stream_error() {
  return absl::DeadlineExceededError("the stream has passed its deadline or is not open on this connection");
}

Status check_stripe_size(const Layout& layout, std::uint32_t stripe, const Bytes& data) {
  if (data.size() == layout.get_stripe_size(stripe)) return absl::OkStatus();
  return absl::InvalidArgumentError(
      fmt::format("stripe {} has {} bytes, expected {}", stripe, data.size(), layout.get_stripe_size(stripe)));
}

Status check_layout(const Layout& layout, bool test_mode) {
  if (!layout.is_valid()) {
    return absl::InvalidArgumentError(fmt::format("invalid layout: size {}, modeled_size {}, modeled_stripe_size {}",
                                                  layout.size, layout.modeled_size, layout.modeled_stripe_size));
  }
  if (!test_mode && (layout.size != layout.modeled_size || layout.modeled_stripe_size != kStripeSize)) {
    return absl::PermissionDeniedError("scaled objects need a gateway with test_mode");
  }
  return absl::OkStatus();
}

// A stream is opened by a request that has passed this check.
Status check_scope(const KeyScope& scope, bool is_read, Runtime& runtime) {
  if (scope.expiry_time && scope.is_expired(runtime.get_wall_time()))
    return absl::UnauthenticatedError("the access key has expired");
  if (!scope.bucket.empty())
    return absl::PermissionDeniedError("the access key is bound to a bucket, and native objects are in no bucket");
  return scope.is_read_only && !is_read ? absl::PermissionDeniedError("the access key is read-only") : absl::OkStatus();
}

Result<EmptyReply> to_empty_reply(const Status& status) {
  if (!status.ok()) return status;
  return EmptyReply{};
}

BudgetAccount get_buffer_account(const RequestContext& context) {
  return make_budget_account(context.tenant, context.traffic_class);
}

}  // namespace

template <typename Request>
Task<> NativeServer::serve_request(NativeSession& session, Request request, RequestContext context,
                                   rpc::Responder<Request> responder) {
  const auto result = co_await execute_request(session, request, context);
  objects_.record_outcome(classify_outcome(result.status()));
  responder.send_result(result);
  session.end_request();
}

// Most requests of an overload are refused here, which allocates no coroutine.
template <typename Request>
void NativeServer::accept_request(Request&& request, const rpc::Responder<Request>& responder) {
  NativeSession& session = get_session(responder.get_session_id());
  const Status status = session.begin_request();
  Result<RequestContext> context = RequestContext{};
  if (!status.ok()) {
    context = status;
  } else if constexpr (requires { request.header; }) {
    context = accept_header(session, request.header,
                            std::same_as<Request, native::Get> || std::same_as<Request, native::List>);
  }
  if (context.ok())
    return session.spawn_request(serve_request(session, std::forward<Request>(request), *context, responder));
  objects_.record_outcome(classify_outcome(context.status()));
  responder.send_error(context.status());
  if (status.ok()) session.end_request();
}

template <typename Request>
void NativeServer::register_request(rpc::Server& server) {
  server.register_handler<Request>(
      [this](Request&& request, const rpc::Responder<Request>& responder) {
        accept_request(std::move(request), responder);
      },
      rpc::Access::kPublic);
}

NativeServer::NativeServer(rpc::Server& server, ObjectService& objects, const TenantClient& tenants, Runtime& runtime,
                           bool test_mode)
    : server_(server),
      objects_(objects),
      tenants_(tenants),
      runtime_(runtime),
      test_mode_(test_mode),
      budgets_(runtime, objects.get_resources()) {
  register_request<native::Get>(server);
  register_request<native::Put>(server);
  register_request<native::Delete>(server);
  register_request<native::List>(server);
  register_request<native::ReadStripe>(server);
  register_request<native::WriteStripe>(server);
  register_request<native::Commit>(server);
  server.register_handler<native::GetChallenge>(
      [this](native::GetChallenge request, rpc::Responder<native::GetChallenge> responder) {
        NativeSession& session = get_session(responder.get_session_id());
        session.measure_transit_delay(request.send_time);
        responder.send_reply({session.get_nonce()});
      },
      rpc::Access::kPublic);
  server.register_handler<native::CloseStream>(
      [this](native::CloseStream request, rpc::Responder<native::CloseStream> responder) {
        get_session(responder.get_session_id()).close_stream(request.stream_id);
      },
      rpc::Access::kPublic);
  server.set_partial_frame_handler(
      [this](rpc::SessionId id, std::size_t size) { get_session(id).get_connection().record_partial_frame(size); });
  server.set_close_handler([this](rpc::SessionId id) {
    if (const auto session = sessions_.find(id); session != sessions_.end()) {
      session->second.get_connection().record_close();
      session->second.get_cancellation().request_cancel();
    }
  });
}

void NativeServer::start_drain() {
  is_draining_ = true;
  server_.stop_listening();
}

bool NativeServer::has_requests() const {
  return std::ranges::any_of(sessions_, [this](const auto& session) {
    return session.second.has_requests() || server_.get_send_backlog(session.first) > 0;
  });
}

NativeSession& NativeServer::get_session(rpc::SessionId id) {
  return sessions_.try_emplace(id, runtime_, server_, id, budgets_, [this, id] { sessions_.erase(rpc::SessionId{id}); })
      .first->second;
}

Result<TenantBudget::Grant> NativeServer::acquire_buffer(BudgetAccount account, std::uint64_t data_size) {
  if (data_size <= kMaxUnbudgetedSize) return TenantBudget::Grant();
  return objects_.get_resources().buffers.acquire_grant_or_refuse(account, get_buffer_size(data_size));
}

Result<RequestContext> NativeServer::accept_header(NativeSession& session, native::RequestHeader& header,
                                                   bool is_read) const {
  if (is_draining_) return make_busy_status("the gateway is stopping", kDrainRetryDelay);
  if (!tenants_.is_loaded()) return absl::UnavailableError("the gateway has not loaded the tenants yet");
  const Tenant* tenant = tenants_.find_by_access_key(header.access_key);
  if (tenant == nullptr) {
    if (Status status = objects_.check_keys_current(); !status.ok()) return status;
  }
  if (tenant == nullptr || !session.verify_proof(tenant->get_key(header.access_key).secret_key, header.proof)) {
    return absl::UnauthenticatedError("unknown access key or wrong secret key");
  }
  const KeyView key = tenant->get_key(header.access_key);
  if (Status status = check_scope(key.scope, is_read, runtime_); !status.ok()) return status;
  const ClassIndex traffic_class = tenant->policy.find_class_index(key.scope.class_name).value_or(0);
  if (Status status = session.get_connection().begin_request(tenant->id); !status.ok()) return status;
  if (header.key.size() > native::kMaxKeySize) {
    return absl::InvalidArgumentError(
        fmt::format("the key has {} bytes, the maximum is {}", header.key.size(), native::kMaxKeySize));
  }
  if (header.preload && !test_mode_) return absl::PermissionDeniedError("preload needs a gateway with test_mode");
  const Duration timeout = std::clamp(header.timeout, Duration::zero(), native::kMaxTimeout) -
                           session.measure_transit_delay(header.send_time);
  if (timeout <= Duration::zero()) return absl::DeadlineExceededError("the request arrived after its deadline");
  if (!header.preload) {
    if (Status status = objects_.check_queue_space(tenant->id, traffic_class); !status.ok()) return status;
  }
  header.key.insert(header.key.begin(), native::kKeyPrefix);
  return RequestContext{.tenant = tenant->id,
                        .deadline = runtime_.now() + objects_.get_usable_timeout(timeout),
                        .preload = header.preload,
                        .cancellation = &session.get_cancellation(),
                        .unconfirmed_keys = objects_.get_unconfirmed_keys(key.secret_key),
                        .traffic_class = traffic_class};
}

Task<Result<native::GetReply>> NativeServer::execute_request(NativeSession& session, native::Get& request,
                                                             RequestContext& context) {
  context.read_intent = ReadIntent::kFirstStripe;
  for (int open_count = 1;; ++open_count) {
    auto reader = co_await objects_.open_object(context, request.header.key);
    if (!reader.ok()) co_return reader.status();
    const auto buffer =
        acquire_buffer(get_buffer_account(context), (*reader)->get_record().get_object_layout().get_stripe_size(0));
    if (!buffer.ok()) co_return buffer.status();
    Result<Bytes> data = co_await (*reader)->read_stripe(0, context.deadline);
    if (absl::IsAborted(data.status()) && open_count < kMaxOpenCount) continue;
    if (!data.ok()) co_return data.status();
    native::GetReply reply{.layout = (*reader)->get_record().get_object_layout(), .data = std::move(*data)};
    if (reply.layout.get_stripe_count() > 1) {
      const auto stream_id = session.add_stream({.tenant = context.tenant,
                                                 .buffer_account = get_buffer_account(context),
                                                 .deadline = context.deadline,
                                                 .layout = reply.layout,
                                                 .reader = std::move(*reader)});
      if (!stream_id.ok()) co_return stream_id.status();
      reply.stream_id = *stream_id;
    }
    co_return reply;
  }
}

Task<Result<native::StripeData>> NativeServer::execute_request(NativeSession& session, native::ReadStripe& request,
                                                               RequestContext& /*context*/) {
  const std::shared_ptr<NativeStream> stream = session.find_stream(request.stream_id);
  if (!stream || !stream->reader) co_return make_stream_error();
  if (request.stripe >= stream->layout.get_stripe_count()) {
    co_return absl::InvalidArgumentError(
        fmt::format("stripe {} is past the object's {} stripes", request.stripe, stream->layout.get_stripe_count()));
  }
  Result<TenantBudget::Grant> buffer = TenantBudget::Grant();
  if (const std::uint64_t size = stream->layout.get_stripe_size(request.stripe); size > kMaxUnbudgetedSize) {
    buffer = co_await objects_.get_resources().buffers.acquire_grant(stream->buffer_account, get_buffer_size(size),
                                                                     stream->deadline);
  }
  if (!buffer.ok()) co_return buffer.status();
  Result<Bytes> data = co_await stream->reader->read_stripe(request.stripe, stream->deadline);
  if (!data.ok()) co_return data.status();
  co_return native::StripeData{std::move(*data)};
}

Task<Result<native::PutReply>> NativeServer::execute_request(NativeSession& session, native::Put& request,
                                                             RequestContext& context) {
  Status status = check_layout(request.layout, test_mode_);
  if (status.ok()) status = check_stripe_size(request.layout, 0, request.data);
  if (!status.ok()) co_return status;
  const auto buffer = acquire_buffer(get_buffer_account(context), request.data.size());
  if (!buffer.ok()) co_return buffer.status();
  ReplyHold reply_hold;
  if (request.layout.get_stripe_count() == 1) context.reply_hold = &reply_hold;
  auto writer = co_await objects_.create_object(context, std::move(request.header.key), request.layout);
  if (!writer.ok()) co_return writer.status();
  status = co_await (*writer)->write_stripe(0, std::move(request.data), context.deadline);
  if (!status.ok()) co_return status;
  if (request.layout.get_stripe_count() == 1) {
    const Cancellation::Guard guard(context.cancellation);
    status = co_await (*writer)->commit({}, context.deadline);
    if (!status.ok()) co_return status;
    co_return native::PutReply{};
  }
  const auto stream_id = session.add_stream({.tenant = context.tenant,
                                             .buffer_account = get_buffer_account(context),
                                             .deadline = context.deadline,
                                             .layout = request.layout,
                                             .writer = std::move(*writer)});
  if (!stream_id.ok()) co_return stream_id.status();
  co_return native::PutReply{*stream_id};
}

Task<Result<EmptyReply>> NativeServer::execute_request(NativeSession& session, native::WriteStripe& request,
                                                       RequestContext& /*context*/) {
  const std::shared_ptr<NativeStream> stream = session.find_stream(request.stream_id);
  if (!stream || !stream->writer) co_return make_stream_error();
  std::uint32_t& lowest = stream->lowest_unwritten_stripe;
  const std::uint32_t end = std::min(lowest + native::kStripeWindow, stream->layout.get_stripe_count());
  if (request.stripe < lowest || request.stripe >= end || stream->window.contains(request.stripe)) {
    co_return absl::InvalidArgumentError(
        fmt::format("stripe {} is repeated or outside the window [{}, {})", request.stripe, lowest, end));
  }
  Status status = check_stripe_size(stream->layout, request.stripe, request.data);
  if (!status.ok()) co_return status;
  const auto buffer = acquire_buffer(stream->buffer_account, request.data.size());
  if (!buffer.ok()) co_return buffer.status();
  stream->window[request.stripe] = false;
  status = co_await stream->writer->write_stripe(request.stripe, std::move(request.data), stream->deadline);
  if (!status.ok()) co_return status;
  stream->window[request.stripe] = true;
  while (stream->window.contains(lowest) && stream->window[lowest]) stream->window.erase(lowest++);
  co_return EmptyReply{};
}

Task<Result<EmptyReply>> NativeServer::execute_request(NativeSession& session, native::Commit& request,
                                                       RequestContext& /*context*/) {
  const std::shared_ptr<NativeStream> stream = session.find_stream(request.stream_id);
  if (!stream || !stream->writer) co_return make_stream_error();
  session.close_stream(request.stream_id);
  if (stream->lowest_unwritten_stripe < stream->layout.get_stripe_count()) {
    co_return absl::InvalidArgumentError(
        fmt::format("commit before stripe {} was written", stream->lowest_unwritten_stripe));
  }
  const Cancellation::Guard guard(&session.get_cancellation());
  co_return to_empty_reply(co_await stream->writer->commit({}, stream->deadline));
}

Task<Result<EmptyReply>> NativeServer::execute_request(NativeSession& /*session*/, native::Delete& request,
                                                       RequestContext& context) {
  co_return to_empty_reply(co_await objects_.delete_object(context, std::move(request.header.key)));
}

Task<Result<native::KeyPage>> NativeServer::execute_request(NativeSession& /*session*/, native::List& request,
                                                            RequestContext& context) {
  const Result<ListPage> page = co_await objects_.list_objects(
      context, {request.header.key + '\0', Bytes(1, native::kKeyPrefix + 1)}, native::kMaxListCount);
  if (!page.ok()) co_return page.status();
  native::KeyPage reply{.is_truncated = page->next_key.has_value()};
  for (const KeyedRecord& object : page->objects) reply.keys.push_back(object.key.substr(1));
  co_return reply;
}

}  // namespace tierq
