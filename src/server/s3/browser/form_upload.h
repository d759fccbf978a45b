#pragma once

#include <memory>

#include "server/s3/browser/form_policy.h"
#include "server/s3/operation.h"

namespace tierq::s3 {

// Whether `request` is the POST of an HTML form to a bucket.
bool is_form_upload(const Request& request);

// Presents such a request as the exchange of a PutObject, whose body is the form's file. The PutObject's
// `content_length` is an upper bound, which falls to the file's size before `read_body` yields the last byte.
class FormUpload final : public http::Exchange {
 public:
  // `exchange` outlives this object.
  explicit FormUpload(http::Exchange& exchange) : exchange_(exchange) {}

  // Call these four in order. The first reads the body up to the file. The second verifies the policy's signature.
  // The third checks the fields against the policy, and the last makes the head of the PutObject.
  Task<Status> read_fields(const Request& request);
  Result<Identity> authenticate_form(Authenticator& authenticator, WallTime now) const;
  Status check_policy(WallTime now);
  Status open_file();

  // Turns the response of the PutObject into the one that the form asks for.
  [[nodiscard]] Response convert_response(Response response) const;

  [[nodiscard]] const http::RequestHead& get_request() const override { return head_; }
  Task<Result<std::size_t>> read_body(std::span<char> buffer) override;
  Task<Status> send_head(http::ResponseHead head, std::uint64_t content_length, std::string_view body_prefix) override {
    return exchange_.send_head(std::move(head), content_length, body_prefix);
  }
  Task<Status> send_body(std::string_view data) override { return exchange_.send_body(data); }

 private:
  // Appends at least one byte of the body to `buffer_`.
  Task<Status> fill_buffer();

  // Removes the text up to `separator`, and that, from `buffer_`.
  Task<Result<std::string>> read_until(std::string separator);

  Status substitute_filename(std::string_view filename);
  Status make_put_head();
  [[nodiscard]] Status make_size_error(ErrorType type) const;

  // Advances `file_data_end_` by at least one byte, or finds the file's end.
  Task<Status> receive_file_data();

  http::Exchange& exchange_;
  std::string delimiter_;  // With the line break before it.
  std::string bucket_path_;
  FormFields fields_;
  std::size_t fields_size_ = 0;
  SizeRange allowed_sizes_;
  Bytes buffer_;
  std::size_t buffer_offset_ = 0;      // Of the file's next byte.
  std::size_t file_data_end_ = 0;      // The bytes of `buffer_` before this offset belong to the file.
  std::uint64_t unreceived_size_ = 0;  // Of the body.
  std::uint64_t unread_size_ = 0;      // Of the file. An upper bound until `has_found_end_`.
  bool has_found_end_ = false;
  std::string target_;
  http::RequestHead head_;
};

}  // namespace tierq::s3
