#include "net/rpc/frame.h"

namespace tierq::rpc {

ErrorReply to_error_reply(const Status& status) {
  return {.code = static_cast<std::uint8_t>(status.code()),
          .message = get_message(status),
          .retry_delay = get_retry_delay(status)};
}

Status to_status(const ErrorReply& reply) {
  const auto code = static_cast<absl::StatusCode>(reply.code);
  if (code == absl::StatusCode::kResourceExhausted) return make_busy_status(reply.message, reply.retry_delay);
  return {code == absl::StatusCode::kOk ? absl::StatusCode::kUnknown : code, reply.message};
}

}  // namespace tierq::rpc
