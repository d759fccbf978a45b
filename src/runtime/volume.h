#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/any_invocable.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/shared_view.h"

namespace tierq {

// The unit in which a volume allocates and frees space. A power loss changes no block that no unsynced write overlaps.
inline constexpr std::uint64_t kVolumeBlockSize = 4 * kKiB;

constexpr std::uint64_t round_up_to_block(std::uint64_t size) {
  return divide_rounding_up(size, kVolumeBlockSize) * kVolumeBlockSize;
}

// An open file of a `Volume`. Every method may block. A power loss keeps any part of the changes since the last `sync`.
//
// Errors are kNotFound for a missing file, kOutOfRange for a full volume or an exceeded quota, kUnavailable for a lack
// of descriptors or memory, kPermissionDenied for a file or mount that is not writable, kUnimplemented for what the
// file system does not support, and otherwise kDataLoss.
class VolumeFile {
 public:
  struct Buffer {
    std::string_view bytes;
    std::uint64_t zero_count = 0;  // Zeros that follow `bytes`.
  };

  struct Range {
    std::uint64_t begin = 0;
    std::uint64_t end = 0;
  };

  virtual ~VolumeFile() = default;

  // Returns fewer than `size` bytes only at the end of the file.
  virtual Result<Bytes> read(std::uint64_t offset, std::uint64_t size) = 0;

  // The same from the device and not from a cache, for a range that is synced.
  virtual Result<Bytes> read_uncached(std::uint64_t offset, std::uint64_t size) = 0;

  // Writes the concatenation of `buffers`.
  virtual Status write(std::uint64_t offset, std::span<const Buffer> buffers) = 0;

  // Frees the blocks of the range, which then reads as zeros. The file keeps its size.
  virtual Status punch_hole(std::uint64_t offset, std::uint64_t size) = 0;

  virtual Status sync() = 0;

  // Makes later reads of the range, if it is synced, go to the device. A `size` of 0 extends to the end of the file.
  virtual void drop_cached_range(std::uint64_t offset, std::uint64_t size) = 0;

  // Reads the first block at or after `offset` that is no hole, from the device and not from a cache. Fails with
  // kNotFound if there is none.
  virtual Status read_device_block(std::uint64_t offset) = 0;

  virtual Result<std::uint64_t> get_size() = 0;

  // The ranges that are not holes, in ascending order.
  virtual Result<std::vector<Range>> list_data_ranges() = 0;
};

// The directory of one disk, and the threads that do its I/O. Errors are as for `VolumeFile`.
class Volume {
 public:
  // Destroying the volume drops its jobs and callbacks, but a job may still be running then. So it owns its data.
  using Job = absl::AnyInvocable<void()>;

  virtual ~Volume() = default;

  // These may block, so a serving node calls them only from jobs.
  virtual Result<std::unique_ptr<VolumeFile>> open_file(const std::string& name) = 0;
  virtual Status create_file(const std::string& name, std::string_view content) = 0;  // Atomic and durable. Replaces.
  virtual Status remove_file(const std::string& name) = 0;                            // Durable. Succeeds if absent.
  virtual Result<absl::btree_map<std::string, std::uint64_t>> list_file_sizes() = 0;

  // Fails with kUnimplemented, and the cause, unless punching a hole frees a block of `kVolumeBlockSize`. May block.
  virtual Status check_hole_punching() = 0;

  // `job` runs after all earlier write jobs, and then `on_done` from the event loop. No job waits for another volume.
  virtual void submit_write(Job job, Job on_done) = 0;

  // The same for a job that changes nothing, in any order.
  virtual void submit_read(Job job, Job on_done) = 0;

  // Returns the bytes, possibly as a file range, if reading them waits for no device.
  virtual std::optional<SharedView> find_cached_range(const std::string& name, std::uint32_t offset,
                                                      std::uint32_t size) = 0;

  // Grows as blocking calls progress, so it tells a long job from a hung one.
  [[nodiscard]] virtual std::uint64_t get_progress_count() const = 0;

  // The total time that reads have taken before they failed.
  [[nodiscard]] virtual Duration get_failed_read_time() const = 0;

  // Volumes with the same file system id share their free bytes.
  virtual std::uint64_t get_free_bytes() = 0;
  [[nodiscard]] virtual std::uint64_t get_file_system_id() const = 0;

  // The size of that file system when the volume was opened, or 0 if it is unknown.
  [[nodiscard]] virtual std::uint64_t get_size_bytes() const = 0;

  // The path, for messages.
  [[nodiscard]] virtual std::string get_name() const = 0;
};

}  // namespace tierq
