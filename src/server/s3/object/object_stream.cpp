#include "server/s3/object/object_stream.h"

#include "server/s3/bucket/orphaned_objects.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

constexpr int kMaxOpenAttemptCount = 4;

// The stripe that holds the real byte at `offset`. A scaled object divides its bytes evenly among its stripes.
std::uint32_t find_stripe(const Layout& layout, std::uint64_t offset) {
  if (layout.size == layout.modeled_size) return static_cast<std::uint32_t>(offset / layout.modeled_stripe_size);
  return static_cast<std::uint32_t>(((static_cast<__uint128_t>(offset + 1) * layout.get_stripe_count()) - 1) /
                                    layout.size);
}

}  // namespace

Task<Result<std::unique_ptr<ObjectStream>>> ObjectStream::open(TenantStore& store, Bytes key,
                                                               RangeSelector select_range, ReadIntent intent) {
  for (int attempt = 1;; ++attempt) {
    auto stream = std::make_unique<ObjectStream>(store);
    const Status status = co_await stream->start(key, select_range, intent);
    if (status.ok()) co_return stream;
    if (!absl::IsAborted(status) || attempt == kMaxOpenAttemptCount) co_return status;
  }
}

// The reader holds an admission, and the disks' quotes and prefetches expire, so the read does not wait for the check.
Task<Status> ObjectStream::start(Bytes key, RangeSelector select_range, ReadIntent intent) {
  is_overtaking_ = !store_.must_wait();
  auto reader = co_await store_.open_unchecked_object(key, intent);
  if (!reader.ok()) co_return reader.status();
  reader_ = std::move(*reader);
  rank_ = reader_->get_record().get_rank();
  Pipeline<Result<RecordValidity>> check(store_.get_runtime());
  check.start_task(store_.check_opened_object(key, reader_->get_record()));
  const Status status = co_await read_beginning(key, select_range);
  if (!status.ok()) reader_.reset();
  const Result<RecordValidity> validity = co_await check.take_result();
  if (!validity.ok()) co_return validity.status();
  if (*validity == RecordValidity::kValid) co_return status;
  if (*validity == RecordValidity::kReplaced) co_return absl::AbortedError("another write replaced the manifest");
  const Status removal = co_await delete_orphan(store_, key, rank_.version);
  co_return removal.ok() ? absl::AbortedError("the object belonged to a deleted bucket") : removal;
}

Task<Status> ObjectStream::read_beginning(Bytes key, RangeSelector select_range) {
  Result<ObjectMetadata> metadata = decode_stored<ObjectMetadata>(reader_->get_record().metadata);
  if (!metadata.ok()) co_return metadata.status();
  metadata_ = std::move(*metadata);

  const Result<std::optional<ByteRange>> selected = select_range(metadata_);
  const std::optional<ByteRange> range = selected.value_or(std::nullopt);
  if (!range) {
    reader_.reset();
    // Opening was free, so without this charge conditional requests would escape the tenant's limit.
    const Result<Record> charged = co_await store_.head_object(std::move(key));
    co_return charged.ok() ? selected.status() : charged.status();
  }
  if (range->get_size() > kStripeSize) {
    if (Status status = store_.check_transfer_backlog(); !status.ok()) co_return status;
  }
  const std::uint64_t buffer_size = get_max_stripe_size();
  if (!store_.try_reserve_buffer(buffer_size)) {
    reader_.reset();  // It holds an admission.
    const Status status = co_await store_.reserve_buffer(buffer_size);
    co_return status.ok() ? absl::AbortedError("the object may have changed during the wait for memory") : status;
  }
  range_ = *range;
  next_offset_ = range_.begin;
  if (metadata_.part_count > 0) {
    // The admission thus knows that the manifest begins a transfer.
    if (range_.get_size() > kStripeSize) reader_->set_read_order(ReadOrder());
    const Result<Bytes> data = co_await store_.read_stripe(reader_, 0);
    if (!data.ok()) co_return data.status();
    Result<Manifest> manifest = decode_stored<Manifest>(*data);
    if (manifest.ok()) manifest_ = std::move(*manifest);
    co_return manifest.status();
  }
  reader_extent_ = {0, metadata_.size};
  Result<Bytes> data = co_await read_next_slice();
  if (!data.ok()) co_return data.status();
  current_ = std::move(*data);
  co_return absl::OkStatus();
}

void ObjectStream::select_part(std::size_t part_index) {
  next_offset_ = 0;
  for (std::size_t index = 0; index < part_index; ++index) next_offset_ += manifest_.at(index).size;
  range_ = {next_offset_, next_offset_ + manifest_.at(part_index).size};
}

std::uint64_t ObjectStream::get_max_stripe_size() const {
  return metadata_.part_count > 0 ? kStripeSize : reader_->get_record().get_object_layout().get_stripe_size(0);
}

std::uint32_t ObjectStream::get_next_stripe() const {
  return find_stripe(reader_->get_record().get_object_layout(), next_offset_ - reader_extent_.begin);
}

ByteRange ObjectStream::consume_slice() {
  const Layout& layout = reader_->get_record().get_object_layout();
  const std::uint32_t stripe = get_next_stripe();
  const std::uint64_t stripe_offset = reader_extent_.begin + layout.get_stripe_offset(stripe);
  const std::uint64_t end = std::min({stripe_offset + layout.get_stripe_size(stripe), reader_extent_.end, range_.end});
  return {std::exchange(next_offset_, end) - stripe_offset, end - stripe_offset};
}

Task<Result<std::unique_ptr<ObjectReader>>> ObjectStream::open_part(ManifestEntry part) {
  auto reader = co_await store_.open_part(make_part_key({metadata_.upload_id, part.part_number, part.attempt_id}),
                                          /*is_first_part=*/!order_, is_overtaking_);
  if (absl::IsNotFound(reader.status())) {
    co_return absl::AbortedError(fmt::format("part {} of the object no longer exists", part.part_number));
  }
  if (reader.ok()) (*reader)->set_read_order(order_ ? *order_ : order_.emplace());
  co_return reader;
}

// Yields false while the part is being opened and earlier stripes can be sent: they count against the limit already.
Task<Result<bool>> ObjectStream::switch_to_next_part() {
  if (next_part_.get_size() == 0) {
    while (reader_extent_.end <= next_offset_) {
      if (next_part_index_ == manifest_.size()) co_return absl::DataLossError("a manifest is shorter than its object");
      reader_extent_ = {reader_extent_.end, reader_extent_.end + manifest_[next_part_index_++].size};
    }
    next_part_.start_task(open_part(manifest_[next_part_index_ - 1]));
  }
  if (!next_part_.has_result() && (reads_.get_size() > 0 || !current_.empty())) co_return false;
  auto reader = co_await next_part_.take_result();
  if (!reader.ok()) co_return reader.status();
  reader_ = std::move(*reader);
  co_return true;
}

Task<Status> ObjectStream::start_reads() {
  // The request's own buffer is free once the current stripe is consumed.
  const bool is_consumed = current_offset_ == current_.size();
  if (is_consumed) {
    Bytes().swap(current_);
    current_offset_ = 0;
  }
  const std::size_t window_size =
      window_.update_size(get_max_stripe_size(), store_.get_latency()) + (is_consumed ? 1 : 0);
  while (next_offset_ < range_.end && reads_.get_size() < std::min(window_size, window_.get_size_limit())) {
    if (next_offset_ >= reader_extent_.end || next_part_.get_size() > 0) {
      const Result<bool> is_open = co_await switch_to_next_part();
      if (!is_open.value_or(false)) co_return is_open.status();
    }
    reads_.start_task(read_next_slice());
  }
  co_return absl::OkStatus();
}

Task<Result<Bytes>> ObjectStream::read_next_slice() {
  const std::uint32_t stripe = get_next_stripe();
  return store_.read_stripe(reader_, stripe, consume_slice());
}

Task<Result<std::string_view>> ObjectStream::read_some(std::size_t max_size) {
  if (next_offset_ < range_.end) {
    if (Status status = co_await start_reads(); !status.ok()) co_return status;
  }
  if (current_offset_ == current_.size() && reads_.get_size() > 0) {
    Result<Bytes> data = co_await reads_.take_result();
    if (!data.ok()) co_return data.status();
    current_ = std::move(*data);
    current_offset_ = 0;
    window_.record_finished_stripe();
  }
  const std::string_view data = std::string_view(current_).substr(current_offset_, max_size);
  current_offset_ += data.size();
  co_return data;
}

Task<Result<Bytes>> ObjectStream::read_exactly(std::size_t size) {
  Bytes data;
  data.reserve(size);
  while (data.size() < size) {
    const Result<std::string_view> piece = co_await read_some(size - data.size());
    if (!piece.ok()) co_return piece.status();
    if (piece->empty()) co_return absl::InternalError("a read passed the end of the object's range");
    data.append(*piece);
  }
  co_return data;
}

}  // namespace tierq::s3
