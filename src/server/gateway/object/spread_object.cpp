#include "server/gateway/object/spread_object.h"

#include <fmt/core.h>

#include <set>

#include "control/placement/price.h"
#include "storage/protocol/record_reader.h"
#include "storage/protocol/shard_reader.h"
#include "storage/store/tail_stripe.h"

namespace tierq {
namespace {

constexpr Duration kPinInterval = 1s;

// What a reader and a writer have in common.
class TailStripeAccess {
 public:
  TailStripeAccess(SpreadObject object, OperationKind kind)
      : object_(std::move(object)), shards_(object_.stripes.get_maps()) {
    tasks_.spawn(pin_head_periodically(kind));
  }

  [[nodiscard]] const SpreadObject& get_object() const { return object_; }
  [[nodiscard]] Runtime& get_runtime() const { return object_.stripes.get_maps().get_client().get_runtime(); }
  [[nodiscard]] const Layout& get_layout() const { return object_.head.get_object_layout(); }
  [[nodiscard]] const DiskProfile& get_profile() const { return object_.stripes.get_maps().get_map().disk_profile; }

  [[nodiscard]] Bytes make_key(std::uint32_t stripe) const {
    return make_tail_stripe_key(object_.key, object_.head.version, stripe);
  }

  // The conditions of the request apply to its head alone.
  [[nodiscard]] Requester make_requester(OperationKind kind, TimePoint deadline) const {
    const RequestContext& context = object_.requester.context;
    return {.context = {.tenant = context.tenant,
                        .deadline = deadline,
                        .preload = context.preload,
                        .is_charged = context.is_charged,
                        .is_requeued = context.is_requeued,
                        .is_overtaking = context.is_overtaking,
                        .max_deadline = context.max_deadline,
                        .request_time = context.request_time,
                        .cancellation = context.cancellation,
                        .is_quota_exempt = context.is_quota_exempt,
                        .traffic_class = context.traffic_class,
                        .wait = context.wait},
            .io_class = object_.requester.io_class,
            .kind = kind,
            .start_time = get_runtime().now()};
  }

  void set_layout(Layout layout) { object_.head.whole_layout = layout; }
  void stop_pinning() { tasks_.cancel_all(); }

 private:
  // The tail stripes of a replaced version stay as long as the shards of its head, which a tenant's search for them
  // pins. A write that has expired can no longer commit, and needs none of them.
  Task<> pin_head_periodically(OperationKind kind) {
    const MapClient& maps = object_.stripes.get_maps();
    while (kind == OperationKind::kRead || object_.head.version.epoch >= maps.get_map().min_write_epoch) {
      co_await sleep_for(get_runtime(), kPinInterval);
      tasks_.spawn(locate_head());
    }
  }

  Task<> locate_head() { co_await shards_.locate_shards({object_.key, object_.head, 0}, IoClass::kSilver, kNever); }

  SpreadObject object_;
  ShardReader shards_;
  TaskScope tasks_;
};

class SpreadReader final : public ObjectReader {
 public:
  SpreadReader(SpreadObject object, std::unique_ptr<ObjectReader> head)
      : tail_stripes_(std::move(object), OperationKind::kRead), head_(std::move(head)) {
    head_->set_read_order(order_);
  }

  [[nodiscard]] const Record& get_record() const override { return tail_stripes_.get_object().head; }

  void set_read_order(const ReadOrder& order) override {
    order_ = order;
    head_->set_read_order(order);
  }

 private:
  Task<Result<Bytes>> read_slice(std::uint32_t stripe, std::optional<ByteRange> slice, TimePoint deadline) override {
    const Layout& layout = tail_stripes_.get_layout();
    const Result<ByteRange> range = resolve_slice(layout, stripe, slice);
    if (!range.ok()) co_return range.status();
    const bool is_first = !std::exchange(has_started_, true);
    if (stripe == 0) co_return co_await head_->read_stripe(0, deadline, slice);
    ReadOrder::Position position(order_, tail_stripes_.get_runtime());

    // The admission of the lookup is not held while the tail stripe waits for its own.
    head_->release_admission();
    const SpreadObject& object = tail_stripes_.get_object();
    Requester requester = tail_stripes_.make_requester(OperationKind::kRead, deadline);
    if (is_first) requester.context.reply_hold = object.requester.context.reply_hold;
    if (range->get_size() == layout.get_stripe_size(stripe)) requester.context.read_intent = ReadIntent::kFirstStripe;
    Result<Bytes> data = co_await object.stripes.read_tail_stripe(
        requester, tail_stripes_.make_key(stripe), *range,
        get_slice_price(tail_stripes_.get_profile(), layout, stripe, *range), position, is_first);
    if (!absl::IsNotFound(data.status())) co_return data;

    const Result<Lookup> latest =
        co_await look_up_record(object.stripes.get_maps(), object.key, {.deadline = deadline});
    if (!latest.ok()) co_return latest.status();
    if (latest->record.version != object.head.version)
      co_return absl::AbortedError("the object was overwritten during the read");
    co_return absl::DataLossError(fmt::format("stripe {} of the object has no record", stripe));
  }

  TailStripeAccess tail_stripes_;
  std::unique_ptr<ObjectReader> head_;
  ReadOrder order_;
  bool has_started_ = false;
};

// Commits each tail stripe as soon as it is written, so repair covers it for the rest of a long write. The head's
// commit alone makes the object visible.
class SpreadWriter final : public ObjectWriter {
 public:
  SpreadWriter(SpreadObject object, std::unique_ptr<StripeWriter> head)
      : tail_stripes_(std::move(object), OperationKind::kWrite), head_(std::move(head)) {}

  [[nodiscard]] Version get_version() const override { return head_->get_version(); }
  [[nodiscard]] Rank get_rank() const override { return head_->get_rank(); }
  [[nodiscard]] const Record& get_previous_record() const override { return head_->get_previous_record(); }

  Task<Status> write_stripe(std::uint32_t stripe, Bytes data, TimePoint deadline) override {
    const Layout& layout = tail_stripes_.get_layout();
    if (stripe >= layout.get_stripe_count() || data.size() != layout.get_stripe_size(stripe) || !mark_started(stripe)) {
      co_return absl::InvalidArgumentError(
          fmt::format("stripe {} of {} bytes is repeated or does not fit the layout", stripe, data.size()));
    }
    const Status status = co_await (stripe == 0 ? head_->write_stripe(0, std::move(data), deadline)
                                                : write_tail_stripe(stripe, std::move(data), deadline));
    if (status.ok()) ++written_count_;
    co_return status;
  }

  // An anchor may then name stripes beyond the end, which its collection treats like stripes that were never written.
  void truncate_object(std::uint64_t size) override {
    tail_stripes_.set_layout(Layout::for_size(size));
    head_->truncate_object(size);
  }

  Task<Status> prepare_commit(std::vector<Bytes> part_keys, Duration stripe_timeout, TimePoint deadline) override {
    if (Status status = check_complete(); !status.ok()) co_return status;
    co_return co_await head_->prepare_commit(std::move(part_keys), stripe_timeout, deadline);
  }

  Task<Status> commit(Bytes metadata, TimePoint deadline) override {
    if (Status status = check_complete(); !status.ok()) co_return status;
    tail_stripes_.stop_pinning();
    co_return co_await head_->commit(std::move(metadata), deadline);
  }

  void set_precondition(CommitPrecondition precondition) override { head_->set_precondition(std::move(precondition)); }

  Task<Status> confirm_commit(Duration stripe_timeout, TimePoint deadline) override {
    return head_->confirm_commit(stripe_timeout, deadline);
  }

  Task<Result<std::unique_ptr<ObjectReader>>> reopen_if_superseded(TimePoint deadline) override {
    auto head = co_await head_->reopen_if_superseded(deadline);
    if (!head.ok() || !*head) co_return head;
    co_return make_spread_reader(tail_stripes_.get_object(), std::move(*head));
  }

 private:
  // Returns false if `stripe` has been started before.
  bool mark_started(std::uint32_t stripe) {
    if (stripe < lowest_unstarted_stripe_ || !started_stripes_.insert(stripe).second) return false;
    while (started_stripes_.erase(lowest_unstarted_stripe_) > 0) ++lowest_unstarted_stripe_;
    return true;
  }

  [[nodiscard]] Status check_complete() const {
    if (written_count_ == tail_stripes_.get_layout().get_stripe_count()) return absl::OkStatus();
    return absl::InvalidArgumentError("not all stripes of the write are written");
  }

  Task<Status> write_tail_stripe(std::uint32_t stripe, Bytes data, TimePoint deadline) {
    const SpreadObject& object = tail_stripes_.get_object();
    const Layout& layout = tail_stripes_.get_layout();
    Requester requester = tail_stripes_.make_requester(OperationKind::kWrite, deadline);
    const auto tail_stripe = co_await object.stripes.create_tail_stripe(
        requester, tail_stripes_.make_key(stripe), get_tail_stripe_layout(layout, stripe),
        make_tail_stripe_version(object.head.version, stripe),
        get_write_price(tail_stripes_.get_profile(), layout, stripe));
    if (!tail_stripe.ok()) co_return tail_stripe.status();
    deadline = requester.context.deadline;
    if (Status status = co_await (*tail_stripe)->write_stripe(0, std::move(data), deadline); !status.ok())
      co_return status;

    // Invariant: a segment that has a committed tail stripe has an anchor, by which the nodes find it if the write
    // fails.
    const Segment segment = find_segment(object.key, object.head, stripe);
    const bool is_anchor = !anchored_segments_.contains(segment.begin_stripe);
    head_->record_tail_stripe_commit();
    const Status status =
        co_await (*tail_stripe)->commit(is_anchor ? encode_anchor_metadata(segment) : Bytes(), deadline);
    if (!status.ok()) co_return status;
    anchored_segments_.insert(segment.begin_stripe);
    head_->add_tail_stripe(**tail_stripe);
    co_return status;
  }

  TailStripeAccess tail_stripes_;
  std::unique_ptr<StripeWriter> head_;
  std::uint32_t lowest_unstarted_stripe_ = 0;
  std::set<std::uint32_t> started_stripes_;  // Only those above it: the client declares the number of stripes.
  std::size_t written_count_ = 0;
  std::set<std::uint32_t> anchored_segments_;  // By first stripe.
};

}  // namespace

std::unique_ptr<ObjectReader> make_spread_reader(SpreadObject object, std::unique_ptr<ObjectReader> head) {
  return std::make_unique<SpreadReader>(std::move(object), std::move(head));
}

std::unique_ptr<ObjectWriter> make_spread_writer(SpreadObject object, std::unique_ptr<StripeWriter> head) {
  return std::make_unique<SpreadWriter>(std::move(object), std::move(head));
}

}  // namespace tierq
