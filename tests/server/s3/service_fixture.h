#pragma once

#include <gmock/gmock.h>

#include <map>

#include "runtime/sim/simulator.h"
#include "server/s3/memory_object_service.h"
#include "server/s3/request_signer.h"
#include "server/s3/service.h"

namespace tierq::s3 {

using Step = MemoryObjectService::Step;

struct Call {
  std::string method;
  std::string target;  // In canonical form: encoded, with sorted parameters that all have an '='.
  Bytes body;
  Fields fields;  // The call is signed unless these have "authorization".
  std::string access_key = "first";
  Duration last_byte_delay{};  // How long the client waits before it sends the last byte of the body.
  Cancellation* cancellation = nullptr;
};

struct Reply {
  // The text of each element that `xpath` selects.
  [[nodiscard]] std::vector<std::string> get_values(const std::string& xpath) const;
  [[nodiscard]] std::string get_value(const std::string& xpath) const;

  // The S3 error code, or the HTTP status if there is none.
  [[nodiscard]] std::string get_outcome() const;

  int status = 0;
  Fields fields;
  Bytes body;
  std::uint64_t content_length = 0;
  bool read_request_body = false;
  bool is_cancellable = false;
  bool has_interim_responses = false;
  TimePoint head_time;
};

Bytes make_random_bytes(std::size_t size, std::uint64_t seed = 1);

// Maps part numbers to ETags.
Bytes make_completion_body(const std::map<int, std::string>& etags);

// Signs `call` at the wall time of `runtime`, and has `service` answer it.
Task<Reply> call_service(Service& service, Runtime& runtime, std::string secret_key, Call call);

// Two gateways on one store, on virtual time. The tenants "first" and "second" have their names as access keys.
class ServiceFixture {
 public:
  static constexpr const char* kSecretKey = "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY";

  // Creates the bucket "bucket" for the tenant "first".
  explicit ServiceFixture(std::uint64_t seed = 1);

  Task<Reply> send_call(Call call, std::size_t gateway = 0);
  Reply run_call(Call call, std::size_t gateway = 0) { return simulator.run_task(send_call(std::move(call), gateway)); }
  std::string get_outcome(Call call) { return run_call(std::move(call)).get_outcome(); }

  // Returns the target of the upload, as in "/bucket/key?uploadId=ID".
  Task<std::string> create_upload(std::string path, Fields fields = {});
  static std::string get_part_target(std::string upload_target, int part_number);
  void upload_multipart_object(const std::string& path, const std::vector<Bytes>& parts);

  // No call may be in progress on the gateway.
  void restart_gateway(std::size_t gateway);
  void stop_gateway(std::size_t gateway) { gateways_.at(gateway).reset(); }

  [[nodiscard]] std::size_t count_keys(std::string_view prefix);

  Simulator simulator;
  SimProcess& runtime = simulator.add_process("gateway");
  MemoryObjectService store{runtime};
  DigestFactory digests;
  JobTable jobs;

  TenantPolicy& get_first_policy() { return tenants_.front().policy; }

  // Gives the tenant "first" a key with `kSecretKey`.
  void add_key(std::string access_key, KeyScope scope) {
    tenants_.front().added_keys.push_back({std::move(access_key), kSecretKey, std::move(scope)});
  }

 private:
  Task<Result<control::ClaimJobs::Reply>> claim_jobs(control::ClaimJobs request);

  std::vector<Tenant> tenants_;
  std::array<std::unique_ptr<Service>, 2> gateways_;
};

class ServiceTest : public testing::Test, public ServiceFixture {};

}  // namespace tierq::s3
