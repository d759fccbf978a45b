#pragma once

#include <openssl/ssl.h>

#include <algorithm>

namespace tierq {

// Notices a peer that sends TLS records without data, such as KeyUpdate. One `SSL_read` processes all that have
// arrived, so they would hold the event loop.
class TlsRecordGuard {
 public:
  TlsRecordGuard() = default;
  TlsRecordGuard(const TlsRecordGuard&) = delete;
  TlsRecordGuard& operator=(const TlsRecordGuard&) = delete;

  // `on_excess` runs inside a call on `session`, and must make the next read of its BIO fail.
  void watch_session(SSL& session, void (*on_excess)(SSL&)) {
    on_excess_ = on_excess;
    SSL_set_msg_callback(&session, &handle_message);
    SSL_set_msg_callback_arg(&session, this);
  }

  // Call after each read that returned data.
  void record_read() { debt_ = std::max(0, debt_ - kRecordCost - 1); }

 private:
  // A peer may send a burst, which covers a handshake, and then one such record per `kRecordCost` reads.
  static constexpr int kMaxBurstCount = 64;
  static constexpr int kRecordCost = 16;

  static void handle_message(int is_sent, int /*version*/, int content_type, const void* /*data*/, std::size_t /*size*/,
                             SSL* session, void* argument) {
    if (is_sent != 0 || content_type != SSL3_RT_HEADER) return;
    TlsRecordGuard& guard = *static_cast<TlsRecordGuard*>(argument);
    guard.debt_ += kRecordCost;
    if (guard.debt_ > kMaxBurstCount * kRecordCost) guard.on_excess_(*session);
  }

  void (*on_excess_)(SSL&) = nullptr;
  int debt_ = 0;
};

}  // namespace tierq
