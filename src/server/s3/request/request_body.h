#pragma once

#include "server/s3/auth/authenticator.h"
#include "server/s3/object/byte_source.h"
#include "server/s3/request/checksum.h"
#include "server/s3/request/chunk_decoder.h"

namespace tierq::s3 {

// The decoded payload of a request. What it returns is unverified until `finish` succeeds.
class RequestBody final : public ByteSource {
 public:
  // Checks the header fields and reads nothing. `checksum` applies to the payload. The references outlive the body.
  static Result<RequestBody> create(http::Exchange& exchange, const Request& request, Identity& identity,
                                    const DigestFactory& digests, ChecksumRequest checksum);

  [[nodiscard]] std::uint64_t get_size() const override { return size_; }

  // The read that reaches the end of the payload also waits for the end of the body, so that the last stripe is neither
  // ordered nor admitted before it.
  Task<Result<Bytes>> read_exactly(std::size_t size) override;

  // Call after reading the whole payload, with its digests. Checks its checksums.
  Status finish(const ContentDigests& digests);

 private:
  explicit RequestBody(http::Exchange& exchange) : exchange_(&exchange) {}

  Task<Result<std::size_t>> read_some(std::span<char> buffer);
  Task<Status> read_end();

  http::Exchange* exchange_;
  std::uint64_t size_ = 0;
  std::uint64_t read_size_ = 0;
  std::unique_ptr<ChunkDecoder> decoder_;
  std::optional<Digest> sha256_;
  std::string expected_sha256_;
  std::optional<Bytes> expected_md5_;
  ChecksumRequest checksum_;
};

}  // namespace tierq::s3
