#pragma once

#include <deque>
#include <memory>

#include "bench/load/key_pass.h"
#include "bench/load/tenant_driver.h"
#include "net/rpc/server.h"

namespace tierq::load {

// The client role of a benchmark. It does what load/messages.h tells it to, until it is destroyed.
class LoadGenerator {
 public:
  // Accepts control connections that present `cluster_secret`. Fails if the address cannot be bound.
  static Result<std::unique_ptr<LoadGenerator>> start(Runtime& runtime, const std::string& listen_address,
                                                      std::string cluster_secret, stream::Connector s3_connector);

  [[nodiscard]] std::string get_address() const { return server_.get_address(); }

 private:
  LoadGenerator(Runtime& runtime, std::string cluster_secret, stream::Connector s3_connector);

  Status configure_load(ConfigureLoad config);
  Status start_phase(const StartLoadPhase& request);
  Result<LoadRecordBatch> collect_record(std::uint64_t batch_number);

  Runtime& runtime_;
  std::string cluster_secret_;
  stream::Connector s3_connector_;
  rpc::Server server_;
  std::unique_ptr<RequestSender> sender_;
  Phase phase_ = Phase::kIdle;
  std::uint64_t batch_number_ = 0;
  LoadRecordBatch batch_;
  std::vector<ZipfTable> key_ranks_;  // By group.
  std::size_t open_request_count_ = 0;
  std::deque<TenantDriver> drivers_;
  std::unique_ptr<KeyPass> key_pass_;
  TaskScope tasks_;
};

}  // namespace tierq::load
