#pragma once

#include <memory>
#include <vector>

#include "control/client/tenant_poller.h"
#include "runtime/pause_detector.h"
#include "scheduling/policy/policy.h"
#include "server/gateway/gateway_config.h"
#include "server/gateway/object/object_lister.h"
#include "server/gateway/stripe/stripe_store.h"

namespace tierq {

inline Status make_unready_error() {
  return absl::UnavailableError(
      "the gateway has not received the cluster map and the tenants yet; if this lasts, see `tierq status`");
}

// The gateway's `ObjectService`. It validates a request, puts its key into the tenant's key space and starts its reader
// or writer.
class ObjectStore final : public ObjectService {
 public:
  ObjectStore(MapClient& maps, const TenantClient& tenants, TenantPoller& tenant_poller, const Policy& policy,
              const GatewayConfig& config);

  // Starts serving. Requires a map with groups.
  void start_pipeline();

  // Null before `start_pipeline`.
  [[nodiscard]] Admission* get_admission() const { return pipeline_ ? pipeline_->admission.get() : nullptr; }

  Task<Result<std::unique_ptr<ObjectReader>>> open_object(RequestContext context, Bytes key) override;
  Task<Result<Record>> head_object(RequestContext context, Bytes key) override;
  Task<Result<std::unique_ptr<ObjectWriter>>> create_object(RequestContext context, Bytes key, Layout layout) override;
  Task<Status> restore_object(RequestContext context, Bytes key, Version version, std::vector<Bytes> part_keys,
                              Duration stripe_timeout) override;
  Task<Result<Record>> read_record(RequestContext context, Bytes key) override;
  Task<Status> delete_object(RequestContext context, Bytes key) override;
  Task<Result<ListPage>> list_objects(RequestContext context, ListRange range, std::uint32_t max_count) override;
  [[nodiscard]] bool is_listing_available() const override;
  [[nodiscard]] bool has_format4() const override { return maps_.get_map().has_format4(); }
  [[nodiscard]] bool is_upgrade_finalized() const override { return maps_.get_map().is_upgrade_finalized(); }
  [[nodiscard]] Duration correct_wall_time(Duration own_time) const override {
    return maps_.get_node_wall_clock().correct_time(maps_.get_map(), own_time, maps_.get_client().get_runtime().now());
  }
  [[nodiscard]] ClockError estimate_clock_error(Duration own_time) const override {
    return maps_.get_node_wall_clock().estimate_error(maps_.get_map(), own_time,
                                                      maps_.get_client().get_runtime().now());
  }
  [[nodiscard]] TimePoint get_lease_revocation_time(TenantId tenant) const override {
    return maps_.get_lease_revocation_time(tenant);
  }
  [[nodiscard]] Epoch get_abandonment_epoch(TenantId tenant, std::string_view key) const override;
  [[nodiscard]] bool is_usage_uncertain(TenantId tenant) const override { return quotas_.is_usage_uncertain(tenant); }
  Task<std::vector<OverdueCollection>> take_overdue_collections() override;
  [[nodiscard]] std::optional<UnconfirmedKeys> get_unconfirmed_keys(std::string_view secret_key) const override;
  [[nodiscard]] Status check_keys_current() const override;
  Status check_queue_space(TenantId tenant, ClassIndex traffic_class) override;
  [[nodiscard]] ContinuationDelay estimate_continuation_delay(TenantId tenant,
                                                              ClassIndex traffic_class) const override {
    return pipeline_ ? pipeline_->admission->estimate_continuation_delay(tenant, traffic_class) : ContinuationDelay{};
  }
  [[nodiscard]] std::size_t get_reserved_stripe_count(TenantId tenant, OperationKind kind) const override;
  ResourceScheduler& get_resources() override { return resources_; }
  [[nodiscard]] WriteEpochs get_write_epochs() const override {
    return {.current = maps_.get_map().epoch, .settled = maps_.get_map().tombstone_epoch};
  }
  [[nodiscard]] Duration get_recent_pause() const override { return pauses_.get_recent_pause(); }
  [[nodiscard]] Duration get_usable_timeout(Duration timeout) const override {
    return pipeline_ ? timeout - std::min(pipeline_->admission->get_reply_delay(), timeout / 2) : timeout;
  }
  void record_outcome(RequestOutcome outcome) override { meter_.record_outcome(outcome); }

  // The requests that wait for admission or for their first turn at the CPU.
  [[nodiscard]] std::size_t get_queued_count() const {
    return pipeline_ ? pipeline_->admission->get_queued_count() + pipeline_->quorum_gate.get_waiting_count() +
                           resources_.cpu.get_queued_count()
                     : 0;
  }

  UsageMeter& get_meter() { return meter_; }
  [[nodiscard]] GatewayUsage get_usage() const { return meter_.get_total_usage(); }

  QuotaGuard& get_quotas() { return quotas_; }

 private:
  // Prefixes `key` with the tenant's id.
  Result<Requester> accept_request(RequestContext context, Bytes& key, OperationKind kind = OperationKind::kMetadata);

  // Requires `context.unconfirmed_keys`.
  Task<Status> confirm_keys(const RequestContext& context);

  MapClient& maps_;
  const TenantClient& tenants_;
  TenantPoller& tenant_poller_;
  const Policy& policy_;
  bool test_mode_;
  std::shared_ptr<WriteRegistry> write_registry_;
  QuotaGuard quotas_{maps_, tenants_};
  UsageMeter meter_;
  ResourceScheduler resources_;
  PauseDetector pauses_{maps_.get_client().get_runtime(), 50ms};  // Well within a client's margin for the reply.
  std::unique_ptr<Pipeline> pipeline_;
  std::unique_ptr<StripeStore> stripes_;  // These exist once `pipeline_` does.
  std::unique_ptr<ObjectLister> lister_;
};

}  // namespace tierq
