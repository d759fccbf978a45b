#include "server/s3/browser/form_upload.h"

#include <absl/strings/str_replace.h>

#include "net/http/text.h"
#include "server/s3/object/tags.h"
#include "server/s3/request/chunk_decoder.h"
#include "server/s3/s3_limits.h"

namespace tierq::s3 {
namespace {

constexpr ErrorType kMalformedPostRequest{400, "MalformedPOSTRequest"};
constexpr std::size_t kMaxFieldsSize = 20 * kKiB;
constexpr std::size_t kMaxBoundarySize = 70;
constexpr std::size_t kReadSize = 16 * kKiB;
constexpr std::string_view kLineBreak = "\r\n";

// A form that exceeds the largest allowed file by more than this is refused before its file is read.
constexpr std::uint64_t kMaxTrailerSize = 4 * kMiB;

// Returns the parameter `name` of a header field's value, such as the boundary of a Content-Type.
std::string_view find_field_parameter(std::string_view value, std::string_view name) {
  http::consume_token(value, ';');
  while (!value.empty()) {
    const std::string key = http::to_lower_case(http::trim_whitespace(http::consume_token(value, '=')));
    const bool is_quoted = value.starts_with('"');
    if (is_quoted) value.remove_prefix(1);
    const std::string_view parameter = http::consume_token(value, is_quoted ? '"' : ';');
    if (key == name) return parameter;
    if (is_quoted) http::consume_token(value, ';');
  }
  return {};
}

// `lines` are separated by CRLF.
std::string_view find_header_field(std::string_view lines, std::string_view name) {
  while (!lines.empty()) {
    std::string_view line = http::consume_token(lines, '\n');
    if (http::to_lower_case(http::consume_token(line, ':')) == name)
      return http::trim_whitespace(http::consume_token(line, '\r'));
  }
  return {};
}

Status make_fields_size_error() {
  return make_error({400, "MaxPostPreDataLengthExceededError"},
                    fmt::format("the fields before the file exceed {} bytes", kMaxFieldsSize));
}

bool is_put_field(std::string_view name) {
  return name.starts_with("x-amz-") || name.starts_with("content-") || name == "cache-control" || name == "expires";
}

}  // namespace

bool is_form_upload(const Request& request) {
  return request.get_head().method == "POST" && request.get_name().key.empty() && request.get_parameters().empty() &&
         http::to_lower_case(request.find_field("content-type").value_or("")).starts_with("multipart/form-data");
}

Task<Status> FormUpload::fill_buffer() {
  if (unreceived_size_ == 0)
    co_return make_error(kMalformedPostRequest, "the form ends before its file and its last boundary");
  const std::size_t size = buffer_.size();
  buffer_.resize(size + std::min<std::uint64_t>(kReadSize, unreceived_size_));
  const Result<std::size_t> read_size = co_await read_http_body(exchange_, std::span(buffer_).subspan(size));
  if (!read_size.ok()) co_return read_size.status();
  if (*read_size == 0) co_return make_error(kIncompleteBody, "the body is shorter than its Content-Length");
  buffer_.resize(size + *read_size);
  unreceived_size_ -= *read_size;
  co_return absl::OkStatus();
}

Task<Result<std::string>> FormUpload::read_until(std::string separator) {
  for (std::size_t start = 0;;) {
    const std::size_t end = buffer_.find(separator, start);
    if (fields_size_ + std::min(end, buffer_.size()) > kMaxFieldsSize) co_return make_fields_size_error();
    if (end != Bytes::npos) {
      std::string text = buffer_.substr(0, end);
      buffer_.erase(0, end + separator.size());
      fields_size_ += end + separator.size();
      co_return text;
    }
    start = buffer_.size() - std::min(buffer_.size(), separator.size());
    if (Status status = co_await fill_buffer(); !status.ok()) co_return status;
  }
}

Task<Status> FormUpload::read_fields(const Request& request) {
  const std::string_view boundary = find_field_parameter(request.find_field("content-type").value_or(""), "boundary");
  if (boundary.empty() || boundary.size() > kMaxBoundarySize)
    co_return make_error(kMalformedPostRequest,
                         fmt::format("Content-Type needs a boundary of 1 to {} bytes", kMaxBoundarySize));
  if (!request.get_head().content_length) co_return make_error(kMissingContentLength, "a form needs Content-Length");
  // The path of the PutObject would name another bucket than the one that the policy is checked against.
  if (request.get_name().bucket.find(':') != std::string::npos)
    co_return make_error(kInvalidBucketName, "a bucket name has no colon");
  unreceived_size_ = *request.get_head().content_length;
  delimiter_ = fmt::format("{}--{}", kLineBreak, boundary);
  bucket_path_ = request.get_path().substr(0, request.get_path().find_last_not_of('/') + 1);
  buffer_ = kLineBreak;
  if (Status status = (co_await read_until(delimiter_)).status(); !status.ok()) co_return status;
  while (true) {
    const Result<std::string> lines = co_await read_until("\r\n\r\n");
    if (!lines.ok()) co_return lines.status();
    const std::string_view disposition = find_header_field(*lines, "content-disposition");
    const std::string name = http::to_lower_case(find_field_parameter(disposition, "name"));
    if (name == "file") {
      if (!fields_.contains("key") || fields_["key"].empty())
        co_return make_error(kInvalidArgument, "the form needs the field \"key\" before its file");
      const std::string_view path = find_field_parameter(disposition, "filename");
      fields_["bucket"] = request.get_name().bucket;
      co_return substitute_filename(path.substr(path.find_last_of("/\\") + 1));
    }
    Result<std::string> value = co_await read_until(delimiter_);
    if (!value.ok()) co_return value.status();
    if (!fields_.emplace(name, std::move(*value)).second)
      co_return make_error(kInvalidArgument, fmt::format("the form has the field \"{:.64}\" twice", name));
  }
}

// The size is checked first, because it is the product of two numbers that the client chooses.
Status FormUpload::substitute_filename(std::string_view filename) {
  constexpr const char* kVariable = "${filename}";
  for (auto& [name, value] : fields_) {
    if (name == "bucket") continue;
    for (std::size_t index = value.find(kVariable); index != std::string::npos;
         index = value.find(kVariable, index + 1))
      fields_size_ += filename.size();
    if (fields_size_ > kMaxFieldsSize) return make_fields_size_error();
    absl::StrReplaceAll({{kVariable, std::string(filename)}}, &value);
  }
  return absl::OkStatus();
}

Result<Identity> FormUpload::authenticate_form(Authenticator& authenticator, WallTime now) const {
  const auto get_field = [this](const char* name) { return get_form_field(fields_, name); };
  if (get_field("policy").empty()) return make_error(kAccessDenied, "the form has no policy");
  const bool is_v4 = fields_.contains("x-amz-algorithm");
  if (is_v4 && get_field("x-amz-algorithm") != "AWS4-HMAC-SHA256")
    return make_error(kInvalidArgument, "x-amz-algorithm must be AWS4-HMAC-SHA256");
  const PolicySignature signature{is_v4, get_field(is_v4 ? "x-amz-credential" : "awsaccesskeyid"),
                                  get_field(is_v4 ? "x-amz-signature" : "signature")};
  if (signature.credential.empty() || signature.signature.empty())
    return make_error(kInvalidArgument,
                      "the form needs x-amz-credential and x-amz-signature, or AWSAccessKeyId and signature");
  return authenticator.authenticate_policy(get_field("policy"), signature, now);
}

Status FormUpload::check_policy(WallTime now) {
  const Result<SizeRange> allowed = check_form_policy(fields_, now);
  if (allowed.ok()) allowed_sizes_ = *allowed;
  return allowed.status();
}

Status FormUpload::open_file() {
  allowed_sizes_.max = std::min(allowed_sizes_.max, kMaxUploadSize);
  const std::uint64_t remaining_size = buffer_.size() + unreceived_size_;
  if (remaining_size > allowed_sizes_.max + kMaxTrailerSize) return make_size_error(kEntityTooLarge);
  if (remaining_size < allowed_sizes_.min) return make_size_error(kEntityTooSmall);
  unread_size_ = std::min(remaining_size, allowed_sizes_.max);
  return make_put_head();
}

Status FormUpload::make_size_error(ErrorType type) const {
  return make_error(type, fmt::format("the file must have {} to {} bytes", allowed_sizes_.min, allowed_sizes_.max));
}

Status FormUpload::make_put_head() {
  if (fields_["key"].empty() || fields_.contains("x-amz-copy-source"))
    return make_error(kInvalidArgument, "a form needs a key, and cannot copy an object");
  if (fields_.contains("acl")) fields_["x-amz-acl"] = fields_["acl"];
  if (fields_.contains("tagging")) {
    const Result<TagSet> tags = parse_tagging_document(fields_["tagging"], kMaxObjectTagCount);
    if (!tags.ok()) return tags.status();
    std::string& query = fields_["x-amz-tagging"];
    for (const auto& [key, value] : *tags)
      query += fmt::format("{}={}&", http::encode_component(key), http::encode_component(value));
  }
  target_ = http::encode_path(fmt::format("/{}/{}", fields_["bucket"], fields_["key"]));
  head_ = {.method = "PUT", .target = target_, .content_length = unread_size_};
  for (const auto& [name, value] : fields_) {
    if (is_put_field(name)) head_.fields.push_back({name, value});
  }
  return absl::OkStatus();
}

Task<Status> FormUpload::receive_file_data() {
  buffer_.erase(0, std::exchange(buffer_offset_, 0));
  std::size_t end = 0;
  while ((end = buffer_.find(delimiter_)) == Bytes::npos && buffer_.size() <= delimiter_.size()) {
    if (Status status = co_await fill_buffer(); !status.ok()) co_return status;
  }
  if (end == Bytes::npos) {
    // The delimiter may begin in the last bytes. One more is held back, so that the file's end is known with its data.
    file_data_end_ = buffer_.size() - delimiter_.size();
    co_return file_data_end_ < unread_size_ ? absl::OkStatus() : make_size_error(kEntityTooLarge);
  }
  if (end > unread_size_) co_return make_size_error(kEntityTooLarge);
  head_.content_length = head_.content_length.value_or(0) - unread_size_ + end;
  if (head_.content_length < allowed_sizes_.min) co_return make_size_error(kEntityTooSmall);
  unread_size_ = file_data_end_ = end;
  has_found_end_ = true;
  // The fields after the file are ignored, but a form that is cut off stores nothing.
  while (unreceived_size_ > 0) {
    buffer_.resize(end);
    if (Status status = co_await fill_buffer(); !status.ok()) co_return status;
  }
  co_return absl::OkStatus();
}

Task<Result<std::size_t>> FormUpload::read_body(std::span<char> buffer) {
  if (buffer_offset_ == file_data_end_ && !has_found_end_) {
    if (Status status = co_await receive_file_data(); !status.ok()) co_return status;
  }
  const std::size_t size =
      buffer_.copy(buffer.data(), std::min(buffer.size(), file_data_end_ - buffer_offset_), buffer_offset_);
  buffer_offset_ += size;
  unread_size_ -= size;
  co_return size;
}

Response FormUpload::convert_response(Response response) const {
  const std::string etag(find_header_field(response.head.fields, "etag"));
  const std::string_view bucket = get_form_field(fields_, "bucket");
  const std::string_view key = get_form_field(fields_, "key");
  const std::string_view status = get_form_field(fields_, "success_action_status");
  std::string location = http::encode_path(fmt::format("{}/{}", bucket_path_, key));
  response.head.status = status == "200" ? 200 : 204;
  if (const std::string_view url = get_form_field(fields_, "success_action_redirect"); !url.empty()) {
    response.head.status = 303;
    location = fmt::format("{}{}bucket={}&key={}&etag={}", url, url.find('?') == std::string_view::npos ? '?' : '&',
                           bucket, http::encode_component(key), http::encode_component(etag));
  } else if (status == "201") {
    XmlWriter xml("PostResponse");
    xml.get_root()
        .add_text("Location", location)
        .add_text("Bucket", bucket)
        .add_text("Key", encode_unless_valid_xml(key))
        .add_text("ETag", etag);
    response.head.status = 201;
    response.head.add_field("Content-Type", "application/xml");
    response.body = xml.serialize();
  }
  response.head.add_field("Location", location);
  return response;
}

}  // namespace tierq::s3
