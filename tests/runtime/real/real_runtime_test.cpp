#include "runtime/real/real_runtime.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace tierq {
namespace {

std::size_t read_descriptor_table_size() {
  std::ifstream status("/proc/self/status");
  std::size_t size = 0;
  for (std::string word; status >> word;) {
    if (word == "FDSize:") status >> size;
  }
  return size;
}

TEST(RealRuntime, OpensDescriptorsWithoutGrowingTheKernelTable) {
  constexpr std::size_t kDescriptorCount = 900;
  const RealRuntime runtime;
  const std::size_t initial_size = read_descriptor_table_size();
  EXPECT_GT(initial_size, kDescriptorCount);

  std::vector<FileDescriptor> descriptors;
  while (descriptors.size() < kDescriptorCount) ASSERT_TRUE(descriptors.emplace_back(dup(STDERR_FILENO)).is_open());
  EXPECT_EQ(read_descriptor_table_size(), initial_size);
}

}  // namespace
}  // namespace tierq
