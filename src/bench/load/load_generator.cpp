#include "bench/load/load_generator.h"

#include <fmt/format.h>

namespace tierq::load {
namespace {

// Encoding a batch delays arrivals, so batches are small and the runner asks again while they are full.
constexpr std::size_t kMaxBatchRowCount = 2048;

Status make_unconfigured_error() { return absl::FailedPreconditionError("the load generator is not configured"); }

template <typename Request>
void send_status(const rpc::Responder<Request>& responder, const Status& status) {
  status.ok() ? responder.send_reply({}) : responder.send_error(status);
}

}  // namespace

Result<std::unique_ptr<LoadGenerator>> LoadGenerator::start(Runtime& runtime, const std::string& listen_address,
                                                            std::string cluster_secret,
                                                            stream::Connector s3_connector) {
  std::unique_ptr<LoadGenerator> generator(
      new LoadGenerator(runtime, std::move(cluster_secret), std::move(s3_connector)));
  if (Status status = generator->server_.listen(listen_address); !status.ok()) return status;
  return generator;
}

LoadGenerator::LoadGenerator(Runtime& runtime, std::string cluster_secret, stream::Connector s3_connector)
    : runtime_(runtime),
      cluster_secret_(std::move(cluster_secret)),
      s3_connector_(std::move(s3_connector)),
      server_(runtime, cluster_secret_) {
  server_.register_handler<GetGeneratorState>([this](GetGeneratorState /*request*/, auto responder) {
    responder.send_reply({.time = runtime_.now().time_since_epoch(), .is_configured = sender_ != nullptr});
  });
  server_.register_handler<ConfigureLoad>([this](ConfigureLoad request, rpc::Responder<ConfigureLoad> responder) {
    send_status(responder, configure_load(std::move(request)));
  });
  server_.register_handler<StartLoadPhase>([this](StartLoadPhase request, rpc::Responder<StartLoadPhase> responder) {
    send_status(responder, start_phase(request));
  });
  server_.register_handler<CollectLoadRecord>(
      [this](CollectLoadRecord request, rpc::Responder<CollectLoadRecord> responder) {
        responder.send_result(collect_record(request.batch_number));
      });
}

Status LoadGenerator::configure_load(ConfigureLoad config) {
  if (sender_) return absl::OkStatus();
  auto sender = std::make_unique<RequestSender>(runtime_, s3_connector_, std::move(config), cluster_secret_);
  const ConfigureLoad& accepted = sender->get_config();
  if (accepted.tenants.size() != sender->get_tenants().size() ||
      accepted.gateway_addresses.size() != accepted.scenario.gateway_count ||
      (accepted.scenario.protocol == scenario::Protocol::kS3 &&
       accepted.s3_addresses.size() != accepted.scenario.gateway_count)) {
    return absl::InvalidArgumentError(fmt::format("got {} tenants and {} gateways, but the scenario has {} and {}",
                                                  accepted.tenants.size(), accepted.gateway_addresses.size(),
                                                  sender->get_tenants().size(), accepted.scenario.gateway_count));
  }
  for (const scenario::TenantGroup& group : accepted.scenario.groups) key_ranks_.emplace_back(group.key_skew);
  sender_ = std::move(sender);
  tasks_.spawn(sender_->connect_gateways());
  return absl::OkStatus();
}

Status LoadGenerator::start_phase(const StartLoadPhase& request) {
  if (!sender_) return make_unconfigured_error();
  if (request.phase == phase_) return absl::OkStatus();
  drivers_.clear();
  key_pass_.reset();
  open_request_count_ = 0;
  phase_ = request.phase;
  sender_->set_origin(TimePoint(request.origin));
  if (phase_ == Phase::kPreload || phase_ == Phase::kReadBack) key_pass_ = std::make_unique<KeyPass>(*sender_, phase_);
  if (phase_ != Phase::kMeasure) return absl::OkStatus();
  const ConfigureLoad& config = sender_->get_config();
  for (std::uint32_t tenant = 0; tenant < config.tenants.size(); ++tenant) {
    const std::uint32_t group = sender_->get_tenants()[tenant].group_index;
    if (config.tenants[tenant].client == config.client && group < key_ranks_.size()) {
      drivers_.emplace_back(*sender_, tenant, key_ranks_[group], open_request_count_);
    }
  }
  return absl::OkStatus();
}

Result<LoadRecordBatch> LoadGenerator::collect_record(std::uint64_t batch_number) {
  if (!sender_) return make_unconfigured_error();
  if (batch_number > batch_number_) {
    batch_number_ = batch_number;
    batch_.record = sender_->take_rows(kMaxBatchRowCount);
  }
  batch_.has_more_rows = sender_->has_rows();
  batch_.finished = !batch_.has_more_rows && (!key_pass_ || key_pass_->is_finished()) &&
                    std::ranges::all_of(drivers_, &TenantDriver::is_finished);
  batch_.finished_key_count = key_pass_ ? key_pass_->get_finished_key_count() : 0;
  batch_.error = key_pass_ ? key_pass_->get_error() : "";
  return batch_;
}

}  // namespace tierq::load
