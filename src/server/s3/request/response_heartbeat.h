#pragma once

#include <string_view>

#include "net/http/exchange.h"
#include "runtime/signal.h"

namespace tierq::s3 {

// Keeps a client from timing out during an operation that goes at its tenant's pace. As Amazon S3 does for copies and
// DeleteObjects, it sends the status 200 early and then whitespace. The XML document that follows may be an error.
class ResponseHeartbeat {
 public:
  static constexpr Duration kInterval = 3s;

  // `exchange` and `request_id` outlive this object.
  ResponseHeartbeat(Runtime& runtime, http::Exchange& exchange, std::string_view request_id)
      : runtime_(runtime), exchange_(exchange), request_id_(request_id) {}

  // Call once the request's body has been read and a busy reply is no longer possible after `head_delay`. Later calls
  // do nothing.
  void start_sending(Duration head_delay = kInterval);

  // The fields that the response gets, whoever sends its head.
  http::ResponseHead& get_common_head() { return common_head_; }

  [[nodiscard]] bool has_sent_head() const { return has_sent_head_; }

  // Only if `has_sent_head`: ends the response with `document`, a serialized `XmlWriter`.
  Task<> finish_response(std::string_view document);

  // Only unless `has_sent_head`: leaves the response to the caller.
  void cancel_sending() { task_.cancel_all(); }

  // The caller has then sent a head of its own, which no error response can follow.
  void record_body_start() { has_started_body_ = true; }
  [[nodiscard]] bool has_started_body() const { return has_started_body_; }

 private:
  Task<> send_whitespace(Duration head_delay);

  Runtime& runtime_;
  http::Exchange& exchange_;
  std::string_view request_id_;
  http::ResponseHead common_head_;
  bool has_sent_head_ = false;
  bool has_started_body_ = false;
  bool is_writing_ = false;
  bool is_finishing_ = false;
  Status status_;
  Signal write_finished_{runtime_};
  TaskScope task_;
};

}  // namespace tierq::s3
