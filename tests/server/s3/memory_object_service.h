#pragma once

#include <functional>
#include <map>

#include "runtime/signal.h"
#include "server/gateway/object/object_service.h"

namespace tierq::s3 {

// An object service in memory, with hooks for delays and faults.
class MemoryObjectService final : public ObjectService {
 public:
  enum class Step : std::uint8_t { kOpen, kRead, kHead, kCreate, kWrite, kCommit, kDelete, kList };

  struct Object {
    Record record;
    std::map<std::uint32_t, Bytes> stripes;
  };
  using Objects = std::map<Bytes, std::shared_ptr<const Object>>;

  explicit MemoryObjectService(Runtime& runtime) : runtime_(runtime), resources_(runtime) {}

  Task<Result<std::unique_ptr<ObjectReader>>> open_object(RequestContext context, Bytes key) override;
  Task<Result<Record>> head_object(RequestContext context, Bytes key) override;
  Task<Result<std::unique_ptr<ObjectWriter>>> create_object(RequestContext context, Bytes key, Layout layout) override;
  Task<Status> restore_object(RequestContext /*context*/, Bytes /*key*/, Version /*version*/,
                              std::vector<Bytes> /*part_keys*/, Duration /*stripe_timeout*/) override {
    if (part_restoration_duration > 0s) co_await sleep_for(runtime_, part_restoration_duration);
    co_return absl::OkStatus();
  }
  Task<Result<Record>> read_record(RequestContext context, Bytes key) override;
  Task<Status> delete_object(RequestContext context, Bytes key) override;
  Task<Result<ListPage>> list_objects(RequestContext context, ListRange range, std::uint32_t max_count) override;

  Status check_queue_space(TenantId /*tenant*/, ClassIndex /*traffic_class*/) override { return queue_status; }
  void record_outcome(RequestOutcome outcome) override { last_outcome = outcome; }
  ResourceScheduler& get_resources() override { return resources_; }
  [[nodiscard]] WriteEpochs get_write_epochs() const override;
  [[nodiscard]] bool is_listing_available() const override { return has_all_quorums; }
  [[nodiscard]] bool has_format4() const override { return is_finalized; }
  [[nodiscard]] bool is_upgrade_finalized() const override { return is_finalized; }
  [[nodiscard]] Epoch get_abandonment_epoch(TenantId /*tenant*/, std::string_view /*key*/) const override {
    return abandonment_epoch;
  }
  [[nodiscard]] bool is_usage_uncertain(TenantId /*tenant*/) const override { return has_uncertain_usage; }
  Task<std::vector<OverdueCollection>> take_overdue_collections() override;

  Record get_record(TenantId tenant, const Bytes& key);  // Also a tombstone.

  // Leaves no tombstone.
  void erase_record(TenantId tenant, const Bytes& key) {
    tenants[tenant].erase(key);
    ranks_.erase({tenant, key});
  }

  Status queue_status;
  std::optional<RequestOutcome> last_outcome;
  bool has_all_quorums = true;
  bool is_finalized = true;
  Epoch abandonment_epoch = 0;  // Of every group.
  bool has_uncertain_usage = false;
  Duration part_restoration_duration{};  // Of all parts of one object.
  Duration write_timeout = 1h;  // An epoch lasts this long, and is then settled. Change it only in the first epoch.

  // Both are called before each step. An error fails the step without effect.
  std::function<Duration(Step, const Bytes& key)> get_delay = [](Step, const Bytes&) { return 1ms; };
  std::function<Status(Step, const Bytes& key)> get_fault = [](Step, const Bytes&) { return absl::OkStatus(); };

  // Called after each commit and delete. An error is returned although the change applied.
  std::function<Status(const Bytes& key)> on_change = [](const Bytes&) { return absl::OkStatus(); };

  std::map<TenantId, Objects> tenants;
  std::size_t max_page_size = 3;       // The contract allows short pages.
  bool lists_prefix_metadata = false;  // As the real store does for a key that it has looked up.
  bool is_at_quota = false;
  std::size_t priced_step_count = 0;
  std::size_t max_concurrent_step_count = 0;

 private:
  class Reader;
  class Writer;

  Task<Status> run_step(Step step, Bytes key);

  // Like the real store, this orders plain writes by their starts, and a conditional one right after its base.
  Record start_write(const RequestContext& context, const Bytes& key);
  Status check_condition(const RequestContext& context, const Bytes& key);
  Status apply_write(const RequestContext& context, const Bytes& key, Object object);

  Runtime& runtime_;
  TimePoint start_time_ = runtime_.now();
  std::map<std::pair<TenantId, Bytes>, Rank> ranks_;
  std::map<std::pair<TenantId, Bytes>, Bytes> tombstone_metadata_;
  std::map<std::pair<TenantId, Bytes>, TimePoint> collection_due_times_;
  std::map<std::pair<TenantId, Bytes>, std::uint64_t> claimed_counters_;
  std::uint64_t write_count_ = 0;
  ResourceScheduler resources_;
  std::size_t concurrent_step_count_ = 0;
};

}  // namespace tierq::s3
