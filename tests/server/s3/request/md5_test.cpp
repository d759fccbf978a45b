#include <gtest/gtest.h>

#include "runtime/sim/simulator.h"
#include "server/s3/request/digest.h"
#include "server/s3/request/md5_batcher.h"

namespace tierq::s3 {
namespace {

Bytes draw_bytes(Random& random, std::size_t size) {
  Bytes data(size, '\0');
  for (char& byte : data) byte = static_cast<char>(random.draw_bits());
  return data;
}

Bytes compute_reference_md5(std::string_view data) { return DigestFactory().compute_digest(Algorithm::kMd5, data); }

TEST(Md5Test, AgreesWithOpenSslAtEveryPaddingLength) {
  Random random(1);
  for (std::size_t size = 0; size < 200; ++size) {
    const Bytes data = draw_bytes(random, size);
    Md5 hash;
    hash.update(data);
    EXPECT_EQ(hash.finish(), compute_reference_md5(data)) << size;
  }
}

TEST(Md5Test, AgreesWithOpenSslOnConcurrentUpdatesOfUnequalSizes) {
  Random random(1);
  for (std::size_t hash_count = 1; hash_count <= 40; ++hash_count) {
    std::vector<Md5> hashes(hash_count);
    std::vector<Bytes> inputs(hash_count);
    for (int round = 0; round < 4; ++round) {
      std::vector<Md5::Update> updates;
      for (std::size_t index = 0; index < hash_count; ++index) {
        const std::size_t offset = inputs[index].size();
        inputs[index] += draw_bytes(random, random.draw_below(random.draw_bool(0.2) ? 70 : 2000));
        updates.push_back({&hashes[index], std::string_view(inputs[index]).substr(offset)});
      }
      Md5::apply_updates(updates);
    }
    for (std::size_t index = 0; index < hash_count; ++index) {
      EXPECT_EQ(hashes[index].finish(), compute_reference_md5(inputs[index])) << index << " of " << hash_count;
    }
  }
}

TEST(Md5BatcherTest, SkipsACancelledUpdate) {
  Simulator simulator;
  Md5Batcher batcher(simulator.add_process("gateway"));
  Random random(1);
  const Bytes data = draw_bytes(random, 100'000);
  std::vector<Md5> hashes(6);
  TaskScope tasks;
  TaskScope().spawn(batcher.update_hash(hashes[0], data, 1));
  for (Md5& hash : std::span(hashes).subspan(1)) tasks.spawn(batcher.update_hash(hash, data, 1));
  simulator.run_for(1ms);
  EXPECT_TRUE(tasks.is_empty());
  EXPECT_EQ(hashes[0].finish(), compute_reference_md5(""));
  for (Md5& hash : std::span(hashes).subspan(1)) EXPECT_EQ(hash.finish(), compute_reference_md5(data));
}

}  // namespace
}  // namespace tierq::s3
