#include "bench/stream/encrypted_stream.h"

#include <vector>

#include "runtime/real/tls_stream.h"

namespace tierq::stream {
namespace {

struct ConnectorState {
  Connector transport;
  TlsContext context;
  std::vector<char> plaintext;  // Shared by all streams, like the transport's buffer.
};

class EncryptedStream final : public ByteStream {
 public:
  EncryptedStream(ConnectorState& state, const std::string& address)
      : plaintext_(state.plaintext), transport_(state.transport(address)), session_(*state.context, output_) {
    session_.start_client(address.substr(0, address.rfind(':')));
  }

  Task<Status> write_all(std::string_view first, std::string_view second, TimePoint deadline) override {
    while (!session_.is_established()) {
      if (Status status = co_await flush_output(deadline); !status.ok()) co_return status;
      if (const auto data = co_await receive_records(deadline); !data.ok()) co_return data.status();
    }
    has_failed_ = has_failed_ || !session_.encrypt(first) || !session_.encrypt(second);
    co_return co_await flush_output(deadline);
  }

  Task<Result<std::string_view>> read_some(TimePoint deadline) override {
    while (true) {
      const Result<std::string_view> data = co_await receive_records(deadline);
      if (!data.ok() || !data->empty()) co_return data;
    }
  }

  [[nodiscard]] bool is_closed() const override { return has_failed_ || transport_->is_closed(); }

 private:
  Task<Status> flush_output(TimePoint deadline) {
    if (has_failed_) co_return make_closed_error();
    const Bytes records = std::exchange(output_, {});
    co_return co_await transport_->write_all(records, {}, deadline);
  }

  // Yields the plaintext of one read of the transport, which may be empty.
  Task<Result<std::string_view>> receive_records(TimePoint deadline) {
    if (has_failed_) co_return make_closed_error();
    Result<std::string_view> input = co_await transport_->read_some(deadline);
    if (!input.ok()) co_return input;
    // The session may hold the start of one record. The rest of the input is gone after the next suspension.
    plaintext_.resize(std::max<std::size_t>(plaintext_.size(), input->size() + SSL3_RT_MAX_PLAIN_LENGTH));
    const std::optional<std::size_t> size = session_.decrypt(*input, plaintext_);
    has_failed_ = !size;
    if (has_failed_) co_return make_closed_error();
    co_return std::string_view(plaintext_.data(), *size);
  }

  std::vector<char>& plaintext_;
  std::unique_ptr<ByteStream> transport_;
  Bytes output_;
  TlsStream session_;
  bool has_failed_ = false;
};

}  // namespace

Result<Connector> make_tls_connector(Connector transport, const std::string& ca_file) {
  Result<TlsContext> context = load_tls_context({.ca_file = ca_file});
  if (!context.ok()) return context.status();
  TlsStream::configure_context(**context);
  const auto state = std::make_shared<ConnectorState>(std::move(transport), std::move(*context));
  return [state](const std::string& address) { return std::make_unique<EncryptedStream>(*state, address); };
}

}  // namespace tierq::stream
