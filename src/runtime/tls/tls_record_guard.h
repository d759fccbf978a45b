#pragma once

#include <algorithm>

namespace tierq {

// Notices a peer that sends TLS records without data, such as KeyUpdate. One read processes all that have arrived, so
// they would hold the event loop.
class TlsRecordGuard {
 public:
  // Call for each received record.
  void count_record() {
    debt_ += kRecordCost;
    is_flooded_ = is_flooded_ || debt_ > kMaxBurstCount * kRecordCost;
  }

  // Call after each read that returned data.
  void record_read() { debt_ = std::max(0, debt_ - kRecordCost - 1); }

  [[nodiscard]] bool is_flooded() const { return is_flooded_; }

 private:
  // A peer may send a burst, which covers a handshake, and then one such record per `kRecordCost` reads.
  static constexpr int kMaxBurstCount = 64;
  static constexpr int kRecordCost = 16;

  int debt_ = 0;
  bool is_flooded_ = false;
};

}  // namespace tierq
