#include "server/s3/service.h"

#include <fmt/compile.h>

#include "scheduling/resources/cpu_account.h"
#include "server/s3/auth/authorizer.h"
#include "server/s3/browser/form_upload.h"
#include "server/s3/browser/unsigned_requests.h"
#include "server/s3/router.h"

namespace tierq::s3 {
namespace {

// Of the handler's work outside the store, or of a refusal.
constexpr Duration kArrivalCpuCost = 20us;

// A shorter wait is as likely to be the round trip to a sequencer as a delay.
constexpr Duration kMinReportedWait = 5ms;

Response make_error_response(const Status& status, std::string_view request_id) {
  const ErrorDescription error = describe_error(status);
  XmlWriter xml("Error");
  xml.get_root().add_text("Code", error.code).add_text("Message", error.message).add_text("RequestId", request_id);
  // The AWS Common Runtime recognizes an empty object by this element.
  if (error.object_size) xml.get_root().add_text("ActualObjectSize", *error.object_size);
  Response response = make_xml_response(xml);
  response.head.status = error.http_status;
  if (error.object_size) response.head.add_field("Content-Range", "bytes */" + *error.object_size);
  if (is_busy(status)) {
    const Duration delay = std::max<Duration>(get_retry_delay(status), 1ms);
    response.head.add_field("Retry-After", std::to_string(std::chrono::ceil<std::chrono::seconds>(delay).count()));
    response.head.add_field("x-amz-retry-after",
                            std::to_string(std::chrono::ceil<std::chrono::milliseconds>(delay).count()));
  }
  return response;
}

TimePoint get_usable_deadline(const ObjectService& objects, TimePoint deadline, TimePoint now) {
  return deadline <= now || deadline == kNever ? deadline : now + objects.get_usable_timeout(deadline - now);
}

RequestOutcome classify_error(const Status& status, int http_status) {
  if (is_busy(status)) return RequestOutcome::kBusy;
  if (http_status == 404) return RequestOutcome::kOk;
  return http_status < 500 || http_status == 501 ? RequestOutcome::kClientError : RequestOutcome::kServerError;
}

// The id of a bucket's owner is its tenant's name.
Status check_expected_owner(const Request& request, std::string_view tenant_name) {
  if (!request.get_owner_name().empty() && request.get_owner_name() != tenant_name)
    return make_error(kAccessDenied, "the path names another tenant than that of the access key");
  for (const std::string_view name : {"x-amz-expected-bucket-owner", "x-amz-source-expected-bucket-owner"}) {
    if (request.find_field(name).value_or(tenant_name) != tenant_name)
      return make_error(kAccessDenied, fmt::format("{} is not the name of the bucket's tenant", name));
  }
  return absl::OkStatus();
}

// Objects have no ACLs, so a request's ACL is accepted only where the bucket provides it.
Task<Status> check_object_acl(Operation& operation, bool is_public) {
  // Like the check of the bucket itself, it is free, and the request's admission follows.
  const Result<bool> is_bucket_public =
      co_await operation.access.check_bucket_public(operation.store, operation.get_name().bucket);
  if (is_bucket_public.value_or(is_public) == is_public) co_return is_bucket_public.status();
  co_return make_error(kNotImplemented, is_public
                                            ? "objects have no ACLs, so public-read is accepted only in a public bucket"
                                            : "objects have no ACLs, so anyone can read this one in its public bucket. "
                                              "Use a private bucket, or the ACL public-read");
}

// Clients split a large object into ranges or parts.
bool is_part_of_transfer(const Request& request) {
  return request.find_field("range") || request.find_parameter("uploadId") || request.find_parameter("partNumber");
}

}  // namespace

std::string_view Service::get_eviction_response() const {
  static const std::string kResponse = [] {
    const Response response = make_error_response(make_shortage_status(Resource::kConnections), "");
    return fmt::format("HTTP/1.1 503 Service Unavailable\r\nConnection: close\r\n{}Content-Length: {}\r\n\r\n{}",
                       response.head.fields, response.body.size(), response.body);
  }();
  return kResponse;
}

Task<> Service::handle_exchange(http::Exchange& exchange) {
  const std::string request_id = fmt::format(FMT_COMPILE("{:016X}"), runtime_.get_random().draw_bits());
  ResponseHeartbeat heartbeat(runtime_, exchange, request_id);
  RequestWait wait;
  const Status status = co_await run_operation(exchange, heartbeat, wait, request_id);
  if (status.ok()) co_return objects_.record_outcome(RequestOutcome::kOk);
  if (absl::IsCancelled(status) && !check_client_connected(exchange.get_cancellation()).ok()) co_return;
  if (heartbeat.has_started_body()) {
    // The connection closes, which is the only way left to tell the client.
    runtime_.get_logger().warn("S3 request {} failed inside its body: {}", request_id, status.ToString());
    co_return objects_.record_outcome(RequestOutcome::kServerError);
  }
  Response response = make_error_response(status, request_id);
  objects_.record_outcome(classify_error(status, response.head.status));
  if (response.head.status == 500)
    runtime_.get_logger().error("S3 request {} failed: {}", request_id, status.ToString());
  (co_await send_response(exchange, heartbeat, std::move(response), wait, request_id)).IgnoreError();
}

Task<Status> Service::run_operation(http::Exchange& exchange, ResponseHeartbeat& heartbeat, RequestWait& wait,
                                    std::string_view request_id) {
  Result<Request> request = Request::parse(exchange.get_request(), domains_);
  if (!request.ok()) co_return request.status();
  const auto get_arrival_time = [&] { return exchange.get_arrival_time(runtime_.now() - objects_.get_recent_pause()); };
  if (request->get_head().method == "OPTIONS") {
    const Status status =
        co_await check_preflight(*request, authenticator_, access_, heartbeat.get_common_head(), get_arrival_time());
    co_return status.ok() ? co_await send_response(exchange, heartbeat, {}, wait, request_id) : status;
  }
  const auto form = is_form_upload(*request) ? std::make_unique<FormUpload>(exchange) : nullptr;
  if (form) {
    if (Status status = co_await form->read_fields(*request); !status.ok()) co_return status;
  }
  const bool is_anonymous = !form && !request->get_owner_name().empty() && !is_signed(*request);
  Result<Identity> identity = form           ? form->authenticate_form(authenticator_, runtime_.get_wall_time())
                              : is_anonymous ? access_.make_anonymous_identity(request->get_owner_name())
                                             : authenticator_.authenticate_request(*request, runtime_.get_wall_time());
  if (!identity.ok()) co_return identity.status();
  const std::optional<UnconfirmedKeys> unconfirmed_keys = objects_.get_unconfirmed_keys(identity->secret_key);
  Result<RequestOptions> options = parse_request_options(*request, get_arrival_time());
  if (!options.ok()) co_return options.status();
  // Until its turn, the request holds nothing of its tenant's shares. It keeps half of its time for the rest.
  const TimePoint now = runtime_.now();
  options->deadline = get_usable_deadline(objects_, options->deadline, now);
  const Duration timeout = std::min(options->deadline, now + kAdmissionTimeout) - now;
  const TenantId cpu_account = get_cpu_account(identity->tenant, identity->traffic_class);
  const bool has_turn = co_await objects_.get_resources().cpu.wait_for_turn(
      {.tenant = cpu_account, .cost = kArrivalCpuCost, .deadline = now + (timeout / 2), .is_arrival = true});
  wait.record_wait(WaitCause::kCpu, now, runtime_.now());
  if (!has_turn) co_return make_shortage_status(Resource::kCpu);
  exchange.enable_cancellation(/*allows_half_close=*/is_anonymous);
  // An anonymous connection stays among those without a key, so it takes none of the tenant's.
  if (Status status = is_anonymous ? absl::OkStatus() : exchange.set_tenant(identity->tenant, identity->traffic_class);
      !status.ok())
    co_return status;
  if (cpu_account != identity->tenant) exchange.set_cpu_account(cpu_account);
  if (Status status = check_expected_owner(*request, identity->tenant_name); !status.ok()) co_return status;
  if (form || request->find_field("origin")) {
    const Status status = co_await prepare_browser_request(*request, *identity, form.get(), heartbeat.get_common_head(),
                                                           options->deadline);
    if (!status.ok()) co_return status;
  }
  const Result<OperationHandler*> handler = route_request(*request);
  if (!handler.ok()) co_return handler.status();

  ReplyHold reply_hold;
  Operation operation{form ? *form : exchange,
                      heartbeat,
                      *request,
                      *identity,
                      digests_,
                      md5_batcher_,
                      buckets_,
                      collector_,
                      access_,
                      lifecycle_,
                      TenantStore(runtime_, objects_, identity->tenant)};
  if (Status status = authorize_operation(operation, *handler); !status.ok()) co_return status;
  operation.reporter = reporter_;
  if (!request->find_field("x-amz-tagging").value_or("").empty()) {
    if (Status status = check_upgrade_finalized(operation.store, "tags"); !status.ok()) co_return status;
  }
  operation.store.set_options(*options);
  operation.store.set_traffic_class(identity->traffic_class);
  // Anyone can start downloads, which hold their buffers while they wait for the class's limit.
  operation.store.set_buffer_account(is_anonymous ? cpu_account
                                                  : make_budget_account(identity->tenant, identity->traffic_class));
  operation.store.set_wait(&wait);
  operation.store.set_unconfirmed_keys(unconfirmed_keys);
  operation.store.set_reply_hold(&reply_hold);
  operation.store.set_buckets(&buckets_);
  operation.store.set_manifest_verifier(&manifests_);
  operation.store.set_cancellation(exchange.get_cancellation());
  if (is_part_of_transfer(*request)) operation.store.set_transfer_part();
  if (request->get_head().method == "GET") operation.store.start_read_timeout();
  if (const auto acl = request->find_field("x-amz-acl"); !request->get_name().key.empty() && acl) {
    if (Status status = co_await check_object_acl(operation, acl == kPublicReadAcl); !status.ok()) co_return status;
  }
  Result<Response> response =
      co_await (is_anonymous ? run_anonymous_operation(operation, *handler) : (*handler)(operation));
  if (!response.ok()) co_return response.status();
  if (form) response = form->convert_response(std::move(*response));
  reply_hold.release_charge();
  add_stripe_ages(response->head, operation.store.get_stripe_times(), runtime_.now());
  co_return co_await send_response(exchange, heartbeat, std::move(*response), wait, request_id);
}

Task<Status> Service::prepare_browser_request(Request& request, const Identity& identity, FormUpload* form,
                                              http::ResponseHead& common_head, TimePoint deadline) {
  Status status = form != nullptr ? form->check_policy(runtime_.get_wall_time()) : absl::OkStatus();
  if (request.find_field("origin")) {
    const std::string& bucket = request.get_name().bucket;
    const bool is_trusted = (form != nullptr ? status.ok() : is_signed(request)) &&
                            (identity.scope.bucket.empty() || identity.scope.bucket == bucket);
    const auto access = co_await access_.find_access(identity.tenant, bucket, is_trusted, deadline);
    if (!access.ok()) co_return access.status();
    add_cors_fields(common_head, (*access)->cors_rules, request);
  }
  if (form == nullptr) co_return absl::OkStatus();
  if (status.ok()) status = form->open_file();
  Result<Request> put_request = status.ok() ? Request::parse(form->get_request()) : status;
  if (!put_request.ok()) co_return put_request.status();
  request = std::move(*put_request);
  co_return check_expected_owner(request, identity.tenant_name);
}

Task<Status> Service::send_response(http::Exchange& exchange, ResponseHeartbeat& heartbeat, Response response,
                                    const RequestWait& wait, std::string_view request_id) {
  if (heartbeat.has_sent_head()) {
    co_await heartbeat.finish_response(response.body);
    co_return absl::OkStatus();
  }
  heartbeat.cancel_sending();
  Result<std::string_view> data = response.body;
  if (response.stream) data = co_await response.stream->read_some();
  if (!data.ok()) co_return data.status();
  response.head.add_field("x-amz-request-id", request_id);
  response.head.fields += heartbeat.get_common_head().fields;
  if (wait.get_total() >= kMinReportedWait) {
    response.head.add_field("x-tierq-wait-ms", std::to_string(wait.get_total() / 1ms));
    response.head.add_field("x-tierq-wait-cause", wait.get_main_cause());
  }
  const std::uint64_t content_length = response.content_length.value_or(data->size());
  heartbeat.record_body_start();
  Status sent = co_await exchange.send_head(std::move(response.head), content_length, *data);

  while (sent.ok() && response.stream) {
    data = co_await response.stream->read_some();
    if (data.value_or("").empty()) co_return data.status();
    sent = co_await exchange.send_body(*data);
  }
  co_return absl::OkStatus();
}

}  // namespace tierq::s3
