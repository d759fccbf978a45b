#include "base/checksum.h"

#include <gtest/gtest.h>

#include <boost/crc.hpp>
#include <string>

namespace tierq {
namespace {

// Short and long inputs take different code.
TEST(ChecksumTest, MatchesAnotherImplementationAtEverySizeAndSplit) {
  std::string data;
  boost::crc_optimal<32, 0x1EDC6F41, 0xFFFFFFFF, 0xFFFFFFFF, true, true> reference;
  for (std::size_t size = 0; size < 600; ++size) {
    for (std::size_t split = 0; split <= size; ++split) {
      const std::string_view view = data;
      ASSERT_EQ(compute_crc32c(view.substr(split), compute_crc32c(view.substr(0, split))), reference.checksum())
          << "size " << size << ", split " << split;
    }
    data.push_back(static_cast<char>(size * 151));
    reference.process_byte(static_cast<unsigned char>(data.back()));
  }
}

}  // namespace
}  // namespace tierq
