#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

// What a real run needs to know of the machine.
namespace tierq::bench {

// The machine's memory, or the control group's limit if that is lower.
std::uint64_t get_memory_size();

// The TCP segments sent so far by all processes of this network namespace.
std::uint64_t count_sent_packets();

// How often the living threads of a process have blocked.
std::uint64_t count_wakeups(int pid);

// The type of the file system that holds `path`, such as "tmpfs".
std::string find_file_system_type(const std::filesystem::path& path);

// Moves the calling thread to a copy of its mount namespace, whose mounts no other namespace sees.
Status enter_mount_namespace();

// A new directory that is removed with its contents when this object is destroyed.
class ScratchDirectory {
 public:
  // Uses the first of `parents` that has `byte_count` bytes free.
  static Result<ScratchDirectory> create(const std::vector<std::filesystem::path>& parents, std::uint64_t byte_count);

  ScratchDirectory(ScratchDirectory&& other) noexcept : path_(std::exchange(other.path_, {})) {}
  ScratchDirectory& operator=(ScratchDirectory&&) = delete;
  ~ScratchDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  explicit ScratchDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
};

}  // namespace tierq::bench
