#include "server/s3/request/request_options.h"

#include "net/http/text.h"
#include "server/s3/request/error.h"

namespace tierq::s3 {
namespace {

// Keeps the deadline from overflowing.
constexpr std::uint64_t kMaxTimeoutMs = 24h / 1ms;

Result<std::optional<std::uint64_t>> parse_number_field(const Request& request, std::string_view name) {
  const std::optional<std::string_view> text = request.find_field(name);
  const std::optional<std::uint64_t> number = text ? http::parse_unsigned(*text) : std::nullopt;
  if (text && !number) return make_error(kInvalidArgument, fmt::format("{} must be a non-negative integer", name));
  return number;
}

}  // namespace

Result<RequestOptions> parse_request_options(const Request& request, TimePoint arrival_time) {
  const auto timeout_ms = parse_number_field(request, kTimeoutField);
  if (!timeout_ms.ok()) return timeout_ms.status();
  const auto modeled_size = parse_number_field(request, kModeledSizeField);
  if (!modeled_size.ok()) return modeled_size.status();
  RequestOptions options{.modeled_size = *modeled_size, .preload = request.find_field(kPreloadField).has_value()};
  if (const std::optional<std::uint64_t> count = *timeout_ms) {
    options.deadline = arrival_time + std::chrono::milliseconds(std::min(*count, kMaxTimeoutMs));
  }
  return options;
}

void add_stripe_ages(http::ResponseHead& head, const std::vector<StripeTime>& stripe_times, TimePoint now) {
  std::string ages;
  for (const auto& [stripe, time] : stripe_times)
    ages += fmt::format("{}{}={}", ages.empty() ? "" : ",", stripe, (now - time) / 1us);
  if (!ages.empty()) head.add_field(kStripeAgesField, ages);
}

}  // namespace tierq::s3
