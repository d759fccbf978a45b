#pragma once

#include <map>

#include "bench/stream/byte_stream.h"
#include "runtime/signal.h"

namespace tierq::stream {

// A byte stream over a connection of frames, which is all that the simulator has. Frames are numbered, so reordering
// is harmless and a lost frame stalls the stream. There is no flow control. The view that a read returns is valid
// until the next read.
class FrameStream final : public ByteStream, private ConnectionHandler {
 public:
  FrameStream(Runtime& runtime, std::unique_ptr<Connection> connection);

  Task<Status> write_all(std::string_view first, std::string_view second, TimePoint deadline) override;
  Task<Result<std::string_view>> read_some(TimePoint deadline) override;
  [[nodiscard]] bool is_closed() const override { return is_closed_; }

  // Called from the event loop when the connection ends. It must not destroy this object.
  void set_close_handler(absl::AnyInvocable<void()> handler) { on_close_ = std::move(handler); }

 private:
  void handle_frame(std::string_view frame) override;
  void handle_close() override;

  std::unique_ptr<Connection> connection_;
  absl::AnyInvocable<void()> on_close_;
  Signal ready_;
  std::map<std::uint64_t, Bytes> received_;  // By frame number.
  Bytes current_;
  std::uint64_t sent_count_ = 0;
  std::uint64_t read_count_ = 0;
  bool is_closed_ = false;
};

// `runtime` outlives the connector and its streams.
Connector make_frame_connector(Runtime& runtime);

}  // namespace tierq::stream
