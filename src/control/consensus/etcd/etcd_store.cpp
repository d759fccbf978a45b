#include "control/consensus/etcd/etcd_store.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "control/consensus/etcd/http_client.h"

// etcd's gRPC gateway uses the JSON mapping of proto3: bytes are base64, 64-bit integers are strings, and fields with
// their default value are omitted.
namespace tierq {
namespace {

using Json = nlohmann::json;

constexpr Duration kProbeTimeout = 2s;

Json encode_range(const KeyRange& range) {
  return {{"key", absl::Base64Escape(range.begin)}, {"range_end", absl::Base64Escape(range.end)}};
}

// Returns an empty string if the field is absent or not a string.
std::string get_string(const Json& object, const char* name) {
  const auto field = object.find(name);
  return field != object.end() && field->is_string() ? field->get<std::string>() : "";
}

Status make_malformed_error() { return absl::UnavailableError("malformed reply from etcd"); }

// etcd refuses some requests in plain text, before they reach its gRPC gateway.
std::string describe_refusal(const HttpResponse& response, const Json& reply) {
  constexpr std::size_t kMaxQuotedSize = 200;
  if (reply.contains("message")) return get_string(reply, "message");
  return fmt::format("HTTP status {} with {:?}", response.status_code, response.body.substr(0, kMaxQuotedSize));
}

Result<HttpEndpoint> parse_endpoint(const std::string& endpoint) {
  const std::string address(absl::StripSuffix(absl::StripPrefix(endpoint, "http://"), "/"));
  const std::size_t colon = address.rfind(':');
  std::uint32_t port = 0;
  if (colon == std::string::npos || colon == 0 || address.find('/') != std::string::npos ||
      !absl::SimpleAtoi(address.substr(colon + 1), &port) || port == 0 || port > 65535) {
    return absl::InvalidArgumentError(
        fmt::format("etcd endpoint {:?} must be host:port or http://host:port", endpoint));
  }
  const std::string host = address.substr(0, colon);
  return HttpEndpoint{std::string(absl::StripSuffix(absl::StripPrefix(host, "["), "]")), std::to_string(port)};
}

class EtcdStore final : public ConsensusStore {
 public:
  EtcdStore(Runtime& runtime, boost::asio::io_context& context, const std::vector<HttpEndpoint>& endpoints)
      : runtime_(runtime) {
    for (const HttpEndpoint& endpoint : endpoints) clients_.emplace_back(runtime, context, endpoint);
  }

  Task<Result<std::vector<KeyValue>>> read_range(KeyRange range, std::size_t max_count, TimePoint deadline) override {
    Json request = encode_range(range);
    request["limit"] = std::to_string(max_count);
    const Result<Json> reply = co_await send_request("/v3/kv/range", std::move(request), deadline);
    if (!reply.ok()) co_return reply.status();
    std::vector<KeyValue> entries;
    if (!reply->contains("kvs")) co_return entries;
    for (const Json& stored : reply->at("kvs")) {
      KeyValue& entry = entries.emplace_back();
      if (!absl::Base64Unescape(get_string(stored, "key"), &entry.key) ||
          !absl::Base64Unescape(get_string(stored, "value"), &entry.value) ||
          !absl::SimpleAtoi(get_string(stored, "mod_revision"), &entry.revision)) {
        co_return make_malformed_error();
      }
    }
    co_return entries;
  }

  Task<Result<Revision>> commit_transaction(Transaction transaction, TimePoint deadline) override {
    Json request;
    request["compare"].push_back({{"key", absl::Base64Escape(transaction.guard_key)},
                                  {"target", "MOD"},
                                  {"result", "EQUAL"},
                                  {"mod_revision", std::to_string(transaction.guard_revision)}});
    if (!transaction.required_key.empty()) {
      request["compare"].push_back({{"key", absl::Base64Escape(transaction.required_key)},
                                    {"target", "MOD"},
                                    {"result", "GREATER"},
                                    {"mod_revision", "0"}});
    }
    for (const KeyRange& range : transaction.deletions) {
      request["success"].push_back({{"request_delete_range", encode_range(range)}});
    }
    for (const KeyValue& write : transaction.writes) {
      request["success"].push_back(
          {{"request_put", {{"key", absl::Base64Escape(write.key)}, {"value", absl::Base64Escape(write.value)}}}});
    }
    const Result<Json> reply = co_await send_request("/v3/kv/txn", std::move(request), deadline);
    if (!reply.ok()) co_return reply.status();
    if (reply->value("succeeded", Json(false)) != true)
      co_return absl::AbortedError("the guard key has another revision");
    Revision revision = 0;
    if (!absl::SimpleAtoi(get_string(reply->at("header"), "revision"), &revision)) co_return make_malformed_error();
    co_return revision;
  }

  Task<Status> compact_history(Revision revision, TimePoint deadline) override {
    Json request = {{"revision", std::to_string(revision)}};
    co_return (co_await send_request("/v3/kv/compaction", std::move(request), deadline)).status();
  }

  Task<bool> check_retained(Revision revision, TimePoint deadline) override {
    Json request = encode_range(KeyRange::for_key("/"));
    request["revision"] = std::to_string(revision);
    // Not `send_request`, which would leave the member for the expected refusal.
    const Result<HttpResponse> response =
        co_await clients_[client_index_].post_json("/v3/kv/range", request.dump(), deadline);
    co_return response.ok() && response->status_code == 200;
  }

  // The quota applies to the size of each member's file, which only a defragmentation reduces.
  Task<Status> reclaim_space(Duration step_timeout) override {
    const auto make_deadline = [&] { return runtime_.now() + step_timeout; };
    // A linearizable read has the current revision.
    Json request = encode_range(KeyRange::for_key("/"));
    const Result<Json> read = co_await send_request("/v3/kv/range", std::move(request), make_deadline());
    if (!read.ok()) co_return read.status();
    request = {{"action", "GET"}};
    const Result<Json> alarms = co_await send_request("/v3/maintenance/alarm", std::move(request), make_deadline());
    if (!alarms.ok() || !alarms->contains("alarms")) co_return alarms.status();
    // This fails if the revision is already compacted.
    request = {{"revision", get_string(read->at("header"), "revision")}, {"physical", true}};
    (co_await send_request("/v3/kv/compaction", std::move(request), make_deadline())).IgnoreError();
    // A member that is down or hung raises its alarm again if it needs to.
    for (HttpClient& client : clients_) {
      if (!(co_await client.post_json("/v3/maintenance/status", "{}", runtime_.now() + kProbeTimeout)).ok()) continue;
      (co_await client.post_json("/v3/maintenance/defragment", "{}", make_deadline())).IgnoreError();
    }
    for (Json alarm : alarms->at("alarms")) {
      if (get_string(alarm, "alarm") != "NOSPACE") continue;
      alarm["action"] = "DEACTIVATE";
      const Result<Json> reply = co_await send_request("/v3/maintenance/alarm", std::move(alarm), make_deadline());
      if (!reply.ok()) co_return reply.status();
    }
    co_return absl::OkStatus();
  }

  void switch_member() override { client_index_ = (client_index_ + 1) % clients_.size(); }

 private:
  // A successful reply is an object with a "header". In etcd 3.4, that of a maintenance request has none.
  Task<Result<Json>> send_request(std::string target, Json request, TimePoint deadline) {
    const std::size_t index = client_index_;
    const bool is_maintenance = target.starts_with("/v3/maintenance/");
    const Result<HttpResponse> response =
        co_await clients_[index].post_json(std::move(target), request.dump(), deadline);
    Json reply = response.ok() ? Json::parse(response->body, nullptr, /*allow_exceptions=*/false) : Json();
    if (reply.contains("header") || (is_maintenance && reply.is_object() && !reply.contains("message")))
      co_return reply;
    client_index_ = (index + 1) % clients_.size();
    const std::string reason = response.ok() ? describe_refusal(*response, reply) : get_message(response.status());
    // etcd gives "too many requests" the same code.
    const bool is_out_of_space = reason.ends_with("database space exceeded");
    co_return Status(is_out_of_space ? absl::StatusCode::kResourceExhausted : absl::StatusCode::kUnavailable,
                     fmt::format("etcd at {}: {}", clients_[index].get_authority(), reason));
  }

  Runtime& runtime_;
  std::vector<HttpClient> clients_;
  std::size_t client_index_ = 0;
};

}  // namespace

Result<std::unique_ptr<ConsensusStore>> make_etcd_store(Runtime& runtime, boost::asio::io_context& context,
                                                        const std::vector<std::string>& endpoints,
                                                        const TlsFiles& tls) {
  if (endpoints.empty()) return absl::InvalidArgumentError("at least one etcd endpoint is required");
  std::shared_ptr<SSL_CTX> tls_context;
  if (!tls.ca_file.empty()) {
    Result<TlsContext> loaded = load_tls_context(tls);
    if (!loaded.ok()) return loaded.status();
    tls_context = std::move(*loaded);
  }
  std::vector<HttpEndpoint> parsed;
  for (const std::string& endpoint : endpoints) {
    Result<HttpEndpoint> result = parse_endpoint(endpoint);
    if (!result.ok()) return result.status();
    result->tls_context = tls_context;
    parsed.push_back(std::move(*result));
  }
  return std::make_unique<EtcdStore>(runtime, context, parsed);
}

}  // namespace tierq
