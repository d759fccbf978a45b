#include "bench/stream/message_reader.h"

#include <absl/strings/ascii.h>

#include "net/http/text.h"

namespace tierq::stream {
namespace {

constexpr std::string_view kHeadEnd = "\r\n\r\n";
constexpr std::size_t kMaxHeadSize = kMiB;

}  // namespace

Task<Status> MessageReader::read_head(TimePoint deadline) {
  head_.clear();
  while (head_.size() < kMaxHeadSize) {
    Result<std::string_view> data = co_await stream_.read_some(deadline);
    if (!data.ok()) co_return data.status();
    while (!data->empty() && !head_.ends_with(kHeadEnd)) {
      const std::size_t line_size = std::min(data->find('\n'), data->size() - 1) + 1;
      head_.append(data->substr(0, line_size));
      data->remove_prefix(line_size);
    }
    if (!head_.ends_with(kHeadEnd)) continue;
    pending_ = *data;
    parse_head();
    co_return absl::OkStatus();
  }
  co_return absl::InvalidArgumentError(fmt::format("an HTTP head exceeds {} bytes", kMaxHeadSize));
}

void MessageReader::parse_head() {
  std::string_view rest = head_;
  const auto consume_line = [&] {
    const std::string_view line = http::consume_token(rest, '\n');
    return line.substr(0, line.size() - 1);
  };
  start_line_ = consume_line();
  fields_.clear();
  for (std::string_view line = consume_line(); !line.empty(); line = consume_line()) {
    const std::string_view name = http::consume_token(line, ':');
    for (char& letter : std::span(head_).subspan(name.data() - head_.data(), name.size())) {
      letter = absl::ascii_tolower(letter);
    }
    fields_.push_back({name, http::trim_whitespace(line)});
  }
  unread_size_ = http::parse_unsigned(find_field("content-length")).value_or(0);
}

std::string_view MessageReader::find_field(std::string_view name) const {
  const auto field = std::ranges::find(fields_, name, &http::Field::name);
  return field == fields_.end() ? std::string_view() : field->value;
}

Task<Result<std::string_view>> MessageReader::read_body(TimePoint deadline, std::size_t max_size) {
  if (pending_.empty()) {
    const Result<std::string_view> received = co_await stream_.read_some(deadline);
    if (!received.ok()) co_return received;
    pending_ = *received;
  }
  const std::string_view data = pending_.substr(0, std::min<std::uint64_t>(max_size, unread_size_));
  pending_.remove_prefix(data.size());
  unread_size_ -= data.size();
  co_return data;
}

}  // namespace tierq::stream
