#pragma once

#include <optional>
#include <span>

#include "net/http/exchange.h"
#include "server/s3/auth/signature_v4.h"

namespace tierq::s3 {

// Reads from the HTTP body, and translates errors to S3's.
Task<Result<std::size_t>> read_http_body(http::Exchange& exchange, std::span<char> buffer);

// Decodes an aws-chunked body. Data is returned before its chunk's signature is checked, so it must have no effect
// until `read_trailer` has succeeded.
class ChunkDecoder {
 public:
  // `verifier` is null if the chunks are not signed.
  ChunkDecoder(http::Exchange& exchange, const DigestFactory& digests, ChunkVerifier* verifier)
      : exchange_(exchange), verifier_(verifier), sha256_(digests.create_digest(Algorithm::kSha256)) {}

  // Reads at least one byte, or returns 0 after the last chunk.
  Task<Result<std::size_t>> read_some(std::span<char> buffer);

  // Call after the last chunk. Returns the trailer's field, if it has one, with its name in lower case.
  Task<Result<std::optional<Parameter>>> read_trailer();

 private:
  Task<Status> start_chunk();
  Status verify_chunk();

  // Returns no value at the end of the body.
  Task<Result<std::optional<std::string>>> read_line();

  http::Exchange& exchange_;
  ChunkVerifier* verifier_;
  Digest sha256_;
  Bytes buffered_;
  std::string signature_;
  std::uint64_t remaining_size_ = 0;  // Of the current chunk.
  bool started_ = false;
  bool finished_ = false;
};

}  // namespace tierq::s3
