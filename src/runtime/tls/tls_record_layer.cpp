#include "runtime/tls/tls_record_layer.h"

#include <openssl/ssl.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

namespace tierq {
namespace {

constexpr std::size_t kHeaderSize = TrafficKey::kHeaderSize;

// The inner plaintext is the content, its type, and any number of zeros.
constexpr std::size_t kMinRecordSize = kHeaderSize + 1 + AesGcm::kTagSize;
constexpr std::size_t kMaxRecordSize = kMinRecordSize + SSL3_RT_MAX_PLAIN_LENGTH;

// A NewSessionTicket has two fields of up to 64 KiB.
constexpr std::size_t kMaxHandshakeMessageSize = 129 * kKiB;

const unsigned char* to_bytes(std::string_view text) { return reinterpret_cast<const unsigned char*>(text.data()); }

// The size of the record that `data` begins, or the size of a header if that is incomplete.
std::size_t get_record_size(std::string_view data) {
  return kHeaderSize + (data.size() < kHeaderSize ? 0 : boost::endian::load_big_u16(to_bytes(data.substr(3))));
}

}  // namespace

TlsRecordLayer::TlsRecordLayer(const Config& config, const TrafficSecret& send_secret,
                               const TrafficSecret& receive_secret, Bytes& output, TlsRecordGuard& guard)
    : config_(config), output_(output), guard_(guard), send_key_(send_secret), receive_key_(receive_secret) {}

bool TlsRecordLayer::encrypt(std::initializer_list<std::string_view> parts) {
  if (is_output_closed_) return false;
  std::size_t start = 0;
  std::size_t size = 0;  // Of the content of the record at `start`.
  for (std::string_view part : parts) {
    while (!part.empty()) {
      if (size == 0) {
        if (std::exchange(is_update_requested_, false) || send_key_.get_record_count() >= config_.max_records_per_key) {
          constexpr std::array<char, 5> kKeyUpdate{SSL3_MT_KEY_UPDATE, 0, 0, 1, SSL_KEY_UPDATE_NOT_REQUESTED};
          send_record(SSL3_RT_HANDSHAKE, {kKeyUpdate.data(), kKeyUpdate.size()});
          send_key_.update_key();
        }
        start = output_.size();
        output_.append(kHeaderSize, '\0');
      }
      const std::string_view fragment = part.substr(0, config_.max_fragment_size - size);
      output_.append(fragment);
      part.remove_prefix(fragment.size());
      size += fragment.size();
      if (size < config_.max_fragment_size) continue;
      finish_record(start, SSL3_RT_APPLICATION_DATA);
      size = 0;
    }
  }
  if (size > 0) finish_record(start, SSL3_RT_APPLICATION_DATA);
  return true;
}

void TlsRecordLayer::finish_record(std::size_t start, char content_type) {
  output_.append(1 + AesGcm::kTagSize, content_type);
  const std::span<char> record = std::span(output_).subspan(start);
  auto* const header = reinterpret_cast<unsigned char*>(record.data());
  header[0] = SSL3_RT_APPLICATION_DATA;
  boost::endian::store_big_u16(header + 1, TLS1_2_VERSION);
  boost::endian::store_big_u16(header + 3, record.size() - kHeaderSize);
  send_key_.encrypt_record(record);
}

void TlsRecordLayer::send_record(char content_type, std::string_view content) {
  const std::size_t start = output_.size();
  output_.append(kHeaderSize, '\0').append(content);
  finish_record(start, content_type);
}

void TlsRecordLayer::close_output() {
  constexpr std::array<char, 2> kAlert{SSL3_AL_WARNING, SSL_AD_CLOSE_NOTIFY};
  if (!std::exchange(is_output_closed_, true)) send_record(SSL3_RT_ALERT, {kAlert.data(), kAlert.size()});
}

std::optional<std::size_t> TlsRecordLayer::decrypt(std::string_view& input, std::span<char> plaintext,
                                                   std::size_t max_record_count) {
  std::size_t total_size = 0;
  for (std::size_t count = 0; error_ == nullptr && count < max_record_count && total_size < plaintext.size();) {
    const std::span<char> rest = plaintext.subspan(total_size);
    std::string_view data = std::exchange(unread_data_, {});
    if (data.empty()) {
      const std::string_view record = take_record(input);
      if (record.empty()) break;
      data = process_record(record, rest);
    }
    if (!data.empty()) {
      const std::size_t size = data.data() == rest.data() ? data.size() : data.copy(rest.data(), rest.size());
      unread_data_ = data.substr(size);
      total_size += size;
      guard_.record_read();
      ++count;
    }
    if (unread_data_.empty() && !buffer_.empty()) Bytes().swap(buffer_);
  }
  if (error_ == nullptr || (is_closed_by_peer_ && total_size > 0)) return total_size;
  return std::nullopt;
}

std::string_view TlsRecordLayer::take_record(std::string_view& input) {
  while (true) {
    const std::string_view start = buffer_.empty() ? input : buffer_;
    const std::size_t size = get_record_size(start);
    if (start.size() >= kHeaderSize) {
      if (start.front() != SSL3_RT_APPLICATION_DATA) {
        fail_session(SSL_AD_UNEXPECTED_MESSAGE, "a record is not encrypted");
      } else if (size > kMaxRecordSize) {
        fail_session(SSL_AD_RECORD_OVERFLOW, "a record is too long");
      } else if (size < kMinRecordSize) {
        fail_session(SSL_AD_BAD_RECORD_MAC, "a record is too short");
      }
      if (error_ != nullptr) return {};
      if (start.size() >= size) {
        if (buffer_.empty()) input.remove_prefix(size);
        return start.substr(0, size);
      }
    }
    if (input.empty()) return {};
    const std::string_view part = input.substr(0, size - buffer_.size());
    buffer_.reserve(size);
    buffer_.append(part);
    input.remove_prefix(part.size());
  }
}

std::string_view TlsRecordLayer::process_record(std::string_view record, std::span<char> plaintext) {
  guard_.count_record();
  if (guard_.is_flooded()) {
    fail_session(SSL_AD_UNEXPECTED_MESSAGE, "too many records without data");
    return {};
  }
  const std::size_t inner_size = record.size() - kHeaderSize - AesGcm::kTagSize;
  char* destination = plaintext.data();
  if (inner_size > plaintext.size()) {
    buffer_.resize(record.size());  // No change if `record` is this buffer.
    destination = &buffer_[kHeaderSize];
  }
  if (!receive_key_.decrypt_record(record, destination)) {
    fail_session(SSL_AD_BAD_RECORD_MAC, "a record fails its authentication");
    return {};
  }
  const std::string_view inner(destination, inner_size);
  const std::size_t type_index = inner.find_last_not_of('\0');
  const char type = type_index == std::string_view::npos ? '\0' : inner[type_index];
  const std::string_view content = inner.substr(0, type_index);
  if (type == SSL3_RT_APPLICATION_DATA && handshake_message_.empty()) return content;
  if (type == SSL3_RT_HANDSHAKE && !content.empty()) {
    process_handshake(content);
  } else if (type == SSL3_RT_ALERT && !content.empty() && handshake_message_.empty()) {
    process_alert(content);
  } else {
    fail_session(SSL_AD_UNEXPECTED_MESSAGE, "a record has an unexpected type or no content");
  }
  return {};
}

// A client discards session tickets, because it never resumes a session.
void TlsRecordLayer::process_handshake(std::string_view fragment) {
  std::string_view rest = handshake_message_.append(fragment);
  while (rest.size() >= SSL3_HM_HEADER_LENGTH && error_ == nullptr) {
    const std::size_t size = SSL3_HM_HEADER_LENGTH + boost::endian::load_big_u24(to_bytes(rest.substr(1)));
    const bool is_update = rest.front() == SSL3_MT_KEY_UPDATE;
    if (!is_update && (config_.is_server || rest.front() != SSL3_MT_NEWSESSION_TICKET)) {
      fail_session(SSL_AD_UNEXPECTED_MESSAGE, "a handshake message has an unexpected type");
    } else if (is_update ? size != SSL3_HM_HEADER_LENGTH + 1 : size > kMaxHandshakeMessageSize) {
      fail_session(SSL_AD_DECODE_ERROR, "a handshake message has an invalid length");
    } else if (rest.size() < size) {
      break;
    } else if (!is_update) {
      rest.remove_prefix(size);
    } else if (rest.size() > size) {
      fail_session(SSL_AD_UNEXPECTED_MESSAGE, "a key update does not end its record");
    } else if (rest.back() != SSL_KEY_UPDATE_NOT_REQUESTED && rest.back() != SSL_KEY_UPDATE_REQUESTED) {
      fail_session(SSL_AD_ILLEGAL_PARAMETER, "a key update has an invalid request");
    } else {
      is_update_requested_ = is_update_requested_ || rest.back() == SSL_KEY_UPDATE_REQUESTED;
      receive_key_.update_key();
      rest.remove_prefix(size);
    }
  }
  handshake_message_.erase(0, handshake_message_.size() - rest.size());
}

void TlsRecordLayer::process_alert(std::string_view alert) {
  if (alert.size() != 2) {
    fail_session(SSL_AD_DECODE_ERROR, "an alert has an invalid length");
  } else if (alert.back() == SSL_AD_CLOSE_NOTIFY) {
    is_closed_by_peer_ = true;
    error_ = "the peer has closed the session";
  } else if (alert.back() != SSL_AD_USER_CANCELLED) {
    is_output_closed_ = true;
    error_ = SSL_alert_desc_string_long(alert.back());
  }
}

void TlsRecordLayer::fail_session(int alert_description, const char* reason) {
  error_ = reason;
  const std::array<char, 2> alert{SSL3_AL_FATAL, static_cast<char>(alert_description)};
  if (!std::exchange(is_output_closed_, true)) send_record(SSL3_RT_ALERT, {alert.data(), alert.size()});
}

}  // namespace tierq
