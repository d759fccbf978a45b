#pragma once

#include <absl/functional/any_invocable.h>

#include "storage/device/io_kind.h"

namespace tierq {

// Executes the I/O that a `DeviceDisk` dispatches.
class Device {
 public:
  using Completion = absl::AnyInvocable<void()>;

  // Starts the I/O on the storage, and calls its argument when that ends.
  using Operation = absl::AnyInvocable<void(Completion)>;

  virtual ~Device() = default;

  // Runs `operation` once. `on_complete` runs before this returns if the I/O takes no time of the device, as when a
  // cache serves it, and otherwise from the event loop.
  virtual void start_io(IoKind kind, std::uint64_t modeled_size, Operation operation, Completion on_complete) = 0;

  // As `Disk::set_slowdown`.
  virtual bool set_slowdown(double /*factor*/) { return false; }
};

// The device that holds the disk's files. An I/O takes as long as its operation.
class FileDevice final : public Device {
 public:
  void start_io(IoKind /*kind*/, std::uint64_t /*modeled_size*/, Operation operation, Completion on_complete) override {
    operation(std::move(on_complete));
  }
};

}  // namespace tierq
