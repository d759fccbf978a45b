#pragma once

#include <absl/functional/function_ref.h>

#include "server/s3/object/pipeline.h"
#include "server/s3/tenant_store.h"

namespace tierq::s3 {

// A range of one version of an S3 object, single-part or multipart, read a few stripes ahead.
class ObjectStream final : public ByteSource {
 public:
  // Chooses the range to read from a version, no range if its metadata suffices, or an error. May be called again with
  // a newer version; the last call counts.
  using RangeSelector = absl::FunctionRef<Result<std::optional<ByteRange>>(const ObjectMetadata&)>;

  // Pays for the first stripe, or the metadata price if nothing is read. Fails with kNotFound if there is no object.
  static Task<Result<std::unique_ptr<ObjectStream>>> open(TenantStore& store, Bytes key, RangeSelector select_range,
                                                          ReadIntent intent = ReadIntent::kAnyData);

  explicit ObjectStream(TenantStore& store)
      : store_(store),
        window_(store.make_stripe_window(OperationKind::kRead)),
        next_part_(store.get_runtime()),
        reads_(store.get_runtime()) {}

  [[nodiscard]] const ObjectMetadata& get_metadata() const { return metadata_; }
  [[nodiscard]] Version get_version() const { return rank_.version; }
  [[nodiscard]] const Rank& get_rank() const { return rank_; }
  [[nodiscard]] ByteRange get_range() const { return range_; }

  // Empty unless the object is multipart and a range was selected.
  [[nodiscard]] const Manifest& get_manifest() const { return manifest_; }

  // Replaces the range by that of a part in the manifest. Call before the first read.
  void select_part(std::size_t part_index);

  // Returns the next bytes, at most `max_size`, which are valid until the next call. Empty at the end of the range.
  Task<Result<std::string_view>> read_some(std::size_t max_size = kStripeSize);

  [[nodiscard]] std::uint64_t get_size() const override { return range_.get_size(); }
  Task<Result<Bytes>> read_exactly(std::size_t size) override;

 private:
  Task<Status> start(Bytes key, RangeSelector select_range, ReadIntent intent);
  Task<Status> read_beginning(Bytes key, RangeSelector select_range);
  Task<Result<std::unique_ptr<ObjectReader>>> open_part(ManifestEntry part);
  Task<Result<bool>> switch_to_next_part();
  Task<Status> start_reads();
  Task<Result<Bytes>> read_next_slice();

  // Returns the requested bytes of the stripe at `next_offset_`, relative to that stripe, and advances past them.
  ByteRange consume_slice();
  [[nodiscard]] std::uint32_t get_next_stripe() const;
  [[nodiscard]] std::uint64_t get_max_stripe_size() const;

  TenantStore& store_;
  Rank rank_;
  bool is_overtaking_ = false;  // See `TenantStore::open_part`.
  ObjectMetadata metadata_;
  ByteRange range_;
  Manifest manifest_;
  std::size_t next_part_index_ = 0;

  std::shared_ptr<ObjectReader> reader_;  // Of the object or of the current part.
  ByteRange reader_extent_;               // The bytes of the object that `reader_` holds.
  std::uint64_t next_offset_ = 0;         // The first byte for which no read has started.

  Bytes current_;
  std::size_t current_offset_ = 0;
  StripeWindow window_;
  std::optional<ReadOrder> order_;                             // Of all parts.
  Pipeline<Result<std::unique_ptr<ObjectReader>>> next_part_;  // Has at most one task.
  Pipeline<Result<Bytes>> reads_;
};

}  // namespace tierq::s3
