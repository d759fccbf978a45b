#include "server/s3/request/response_heartbeat.h"

#include <utility>

#include "server/s3/request/xml.h"

namespace tierq::s3 {

void ResponseHeartbeat::start_sending(Duration head_delay) {
  if (task_.is_empty() && !has_sent_head_) task_.spawn(send_whitespace(head_delay));
}

Task<> ResponseHeartbeat::send_whitespace(Duration head_delay) {
  while (status_.ok() && !is_finishing_) {
    co_await sleep_for(runtime_, has_sent_head_ ? kInterval : head_delay);
    is_writing_ = true;
    if (std::exchange(has_sent_head_, true)) {
      status_ = co_await exchange_.send_body(" ");
    } else {
      http::ResponseHead head = common_head_;
      head.add_field("Content-Type", "application/xml");
      head.add_field("x-amz-request-id", request_id_);
      // Whitespace may only follow the declaration.
      status_ = co_await exchange_.send_head(std::move(head), http::kUnknownLength, kXmlDeclaration);
    }
    is_writing_ = false;
    write_finished_.notify();
  }
}

// A write that is cancelled would leave half a chunk.
Task<> ResponseHeartbeat::finish_response(std::string_view document) {
  is_finishing_ = true;
  while (is_writing_) co_await write_finished_.wait();
  task_.cancel_all();
  if (status_.ok()) status_ = co_await exchange_.send_body(document.substr(kXmlDeclaration.size()));
  if (status_.ok()) status_ = co_await exchange_.send_body({});
}

}  // namespace tierq::s3
