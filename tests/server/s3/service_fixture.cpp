#include "server/s3/service_fixture.h"

#include "net/http/text.h"

namespace tierq::s3 {
namespace {

class MemoryExchange final : public http::Exchange {
 public:
  MemoryExchange(Runtime& runtime, const Call& call)
      : runtime_(runtime),
        last_byte_delay_(call.last_byte_delay),
        cancellation_(call.cancellation),
        head_{.method = call.method, .target = call.target, .content_length = call.body.size()},
        unread_(call.body) {
    for (const auto& [name, value] : call.fields) head_.fields.push_back({name, value});
    if (call.fields.contains("content-length")) head_.content_length = std::stoull(call.fields.at("content-length"));
  }

  [[nodiscard]] const http::RequestHead& get_request() const override { return head_; }
  void start_interim_responses() override { reply.has_interim_responses = true; }
  void enable_cancellation(bool /*allows_half_close*/) override { reply.is_cancellable = true; }
  Cancellation* get_cancellation() override { return cancellation_; }

  Task<Result<std::size_t>> read_body(std::span<char> buffer) override {
    reply.read_request_body = true;
    if (unread_.size() == 1 && last_byte_delay_ > 0s) co_await sleep_for(runtime_, last_byte_delay_);
    // Short reads of varying size split lines and chunks at many offsets.
    const std::size_t size = unread_.copy(buffer.data(), std::min(buffer.size(), 1 + (unread_.size() % 70'001 / 3)));
    unread_.remove_prefix(size);
    co_return size;
  }

  Task<Status> send_head(http::ResponseHead head, std::uint64_t content_length, std::string_view prefix) override {
    EXPECT_EQ(reply.status, 0);
    reply.status = head.status;
    reply.head_time = runtime_.now();
    reply.content_length = content_length;
    for (std::string_view lines = head.fields; !lines.empty();) {
      std::string_view line = http::consume_token(lines, '\n');
      const std::string name = http::to_lower_case(http::consume_token(line, ':'));
      reply.fields[name] = line.substr(1, line.size() - 2);
    }
    return send_body(prefix);
  }

  Task<Status> send_body(std::string_view data) override {
    reply.body.append(data);
    co_return absl::OkStatus();
  }

  Reply reply;

 private:
  Runtime& runtime_;
  Duration last_byte_delay_;
  Cancellation* cancellation_;
  http::RequestHead head_;
  std::string_view unread_;
};

}  // namespace

std::vector<std::string> Reply::get_values(const std::string& xpath) const {
  pugi::xml_document document;
  EXPECT_TRUE(document.load_buffer(body.data(), body.size())) << body;
  std::vector<std::string> values;
  for (const pugi::xpath_node& match : document.select_nodes(xpath.c_str())) {
    values.emplace_back(match.node().child_value());
  }
  return values;
}

std::string Reply::get_value(const std::string& xpath) const {
  const std::vector<std::string> values = get_values(xpath);
  return values.empty() ? "" : values.front();
}

std::string Reply::get_outcome() const { return status < 400 ? std::to_string(status) : get_value("/Error/Code"); }

Bytes make_random_bytes(std::size_t size, std::uint64_t seed) {
  Random random(seed);
  Bytes data;
  while (data.size() < size) wire::append_encoded(data, random.draw_bits());
  data.resize(size);
  return data;
}

Bytes make_completion_body(const std::map<int, std::string>& etags) {
  Bytes body = "<CompleteMultipartUpload>";
  for (const auto& [number, etag] : etags) {
    body += fmt::format("<Part><PartNumber>{}</PartNumber><ETag>{}</ETag></Part>", number, etag);
  }
  return body + "</CompleteMultipartUpload>";
}

ServiceFixture::ServiceFixture(std::uint64_t seed)
    : simulator({.seed = seed}),
      tenants_{{.id = 1, .name = "first", .access_key = "first", .secret_key = kSecretKey},
               {.id = 2, .name = "second", .access_key = "second", .secret_key = kSecretKey}} {
  restart_gateway(0);
  restart_gateway(1);
  EXPECT_EQ(get_outcome({"PUT", "/bucket"}), "200");
}

void ServiceFixture::restart_gateway(std::size_t gateway) {
  gateways_.at(gateway) = std::make_unique<Service>(
      runtime, store,
      [this](std::string_view access_key) {
        const auto tenant = std::ranges::find_if(tenants_, [&](const Tenant& candidate) {
          return candidate.access_key == access_key ||
                 std::ranges::count(candidate.added_keys, access_key, &AddedKey::access_key) > 0;
        });
        return tenant == tenants_.end() ? nullptr : &*tenant;
      },
      ServiceOptions{.domains = {"s3.example.com", "s3.amazonaws.com"},
                     .jobs = {.list_tenants = [] { return std::vector<TenantId>{1, 2}; },
                              .claim_jobs = std::bind_front(&ServiceFixture::claim_jobs, this)},
                     .find_named_tenant = [this](std::string_view name) {
                       return name == "first" ? &tenants_.front() : nullptr;
                     }});
}

Task<Result<control::ClaimJobs::Reply>> ServiceFixture::claim_jobs(control::ClaimJobs request) {
  co_return jobs.grant_claims(request, runtime.now());
}

Task<Reply> call_service(Service& service, Runtime& runtime, std::string secret_key, Call call) {
  if (!call.fields.contains("authorization") && !call.access_key.empty()) {
    const DigestFactory digests;
    call.fields.emplace("host", "127.0.0.1");
    call.fields.emplace("x-amz-content-sha256", encode_hex(digests.compute_digest(Algorithm::kSha256, call.body)));
    const absl::Time now = absl::FromUnixNanos(runtime.get_wall_time().time_since_epoch().count());
    sign_request(digests, {call.access_key, secret_key}, now, call.method, call.target, call.fields);
  }
  MemoryExchange exchange(runtime, call);
  co_await service.handle_exchange(exchange);
  co_return std::move(exchange.reply);
}

Task<Reply> ServiceFixture::send_call(Call call, std::size_t gateway) {
  return call_service(*gateways_.at(gateway), runtime, kSecretKey, std::move(call));
}

Task<std::string> ServiceFixture::create_upload(std::string path, Fields fields) {
  const Reply reply = co_await send_call({"POST", path + "?uploads=", "", std::move(fields)});
  co_return path + "?uploadId=" + reply.get_value("//UploadId");
}

std::string ServiceFixture::get_part_target(std::string upload_target, int part_number) {
  return upload_target.insert(upload_target.find('?') + 1, fmt::format("partNumber={}&", part_number));
}

void ServiceFixture::upload_multipart_object(const std::string& path, const std::vector<Bytes>& parts) {
  const std::string upload = simulator.run_task(create_upload(path));
  std::map<int, std::string> etags;
  for (int number = 1; const Bytes& part : parts) {
    etags[number] = run_call({"PUT", get_part_target(upload, number), part}).fields["etag"];
    ++number;
  }
  EXPECT_EQ(get_outcome({"POST", upload, make_completion_body(etags)}), "200");
}

std::size_t ServiceFixture::count_keys(std::string_view prefix) {
  return std::ranges::count_if(store.tenants[1], [&](const auto& entry) { return entry.first.starts_with(prefix); });
}

}  // namespace tierq::s3
