#include "bench/stream/frame_stream.h"

#include <cstring>

namespace tierq::stream {

FrameStream::FrameStream(Runtime& runtime, std::unique_ptr<Connection> connection)
    : connection_(std::move(connection)), ready_(runtime) {
  connection_->set_handler(*this);
}

Task<Status> FrameStream::write_all(std::string_view first, std::string_view second, TimePoint /*deadline*/) {
  if (is_closed_) co_return make_closed_error();
  while (!first.empty() || !second.empty()) {
    Bytes frame(sizeof(sent_count_), '\0');
    std::memcpy(frame.data(), &sent_count_, sizeof(sent_count_));
    ++sent_count_;
    for (std::string_view* part : {&first, &second}) {
      const std::string_view piece = part->substr(0, kMaxFrameSize - frame.size());
      frame.append(piece);
      part->remove_prefix(piece.size());
    }
    connection_->send_frame(frame);
  }
  co_return absl::OkStatus();
}

Task<Result<std::string_view>> FrameStream::read_some(TimePoint deadline) {
  while (!received_.contains(read_count_)) {
    if (is_closed_) co_return make_closed_error();
    if (!co_await ready_.wait_until(deadline)) co_return make_timeout_error();
  }
  current_ = std::move(received_.extract(read_count_++).mapped());
  co_return current_;
}

void FrameStream::handle_frame(std::string_view frame) {
  std::uint64_t number = 0;
  if (frame.size() <= sizeof(number)) return;
  std::memcpy(&number, frame.data(), sizeof(number));
  if (number >= read_count_) received_.emplace(number, frame.substr(sizeof(number)));
  ready_.notify();
}

void FrameStream::handle_close() {
  is_closed_ = true;
  if (on_close_) on_close_();
  ready_.notify();
}

Connector make_frame_connector(Runtime& runtime) {
  return [&runtime](const std::string& address) {
    return std::make_unique<FrameStream>(runtime, runtime.connect(address));
  };
}

}  // namespace tierq::stream
