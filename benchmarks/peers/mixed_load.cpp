// Sends the reference load to any S3 server at Poisson arrival times, and checks every body. Prints one line per
// request: its arrival in seconds of CLOCK_MONOTONIC, its latency in ms from then on, its method, its size and its
// outcome.
#include <CLI/CLI.hpp>
#include <cstring>
#include <filesystem>
#include <mutex>
#include <thread>

#include "base/random.h"
#include "bench/load/arrivals.h"
#include "s3/s3_client.h"

namespace tierq::s3 {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kSmallSize = 4 * kKiB;
constexpr std::size_t kLargeSize = 512 * kKiB;
constexpr std::size_t kOffsetCount = kMiB;
constexpr double kReadFraction = 0.9;
constexpr double kZipfExponent = 0.99;

// Of each ten keys, this many are large.
constexpr std::uint64_t kLargeKeyCount = 3;

struct Settings {
  std::string address;
  Credentials credentials;
  std::string mode;
  std::uint32_t key_count = 1000;
  double rate = 60;
  std::size_t connection_count = 32;
  std::uint64_t seed = 1;
  std::filesystem::path stop_file;
};

struct Request {
  TimePoint arrival_time;
  bool is_write = false;
  std::uint64_t key_index = 0;
  std::uint64_t version = 0;

  [[nodiscard]] std::size_t get_size() const { return key_index % 10 < kLargeKeyCount ? kLargeSize : kSmallSize; }
  [[nodiscard]] std::string get_target() const {
    return fmt::format("/benchmark/{}/{}-{}", key_index / 100, get_size(), key_index);
  }
};

class Load {
 public:
  Load(Settings settings, Endpoint endpoint)
      : settings_(std::move(settings)),
        endpoint_(std::move(endpoint)),
        random_(settings_.seed),
        ranks_(kZipfExponent),
        content_(kOffsetCount + kLargeSize, '\0') {
    std::ranges::generate(content_, [random = Random(0)]() mutable { return static_cast<char>(random.draw_bits()); });
  }

  void run_connections() {
    if (settings_.mode == "fill") Client(endpoint_, settings_.credentials).send_request("PUT", "/benchmark");
    std::vector<std::jthread> threads(settings_.connection_count);
    for (std::jthread& thread : threads) thread = std::jthread([this] { run_connection(); });
  }

 private:
  std::optional<Request> draw_request() {
    const std::scoped_lock lock(mutex_);
    if (settings_.mode != "mix") {
      if (next_key_index_ == settings_.key_count) return std::nullopt;
      return Request{Clock::now(), settings_.mode == "fill", next_key_index_++, random_.draw_bits()};
    }
    arrival_time_ += from_seconds(random_.draw_exponential(1 / settings_.rate));
    return Request{arrival_time_, !random_.draw_bool(kReadFraction),
                   (10 * std::uint64_t{ranks_.draw_rank(random_, settings_.key_count / 10)}) + random_.draw_below(10),
                   random_.draw_bits()};
  }

  // A body is its version, and random bytes that depend on that and on the key.
  [[nodiscard]] std::string make_body(const Request& request, std::uint64_t version) const {
    std::string body = content_.substr(mix_bits(version ^ request.key_index) % kOffsetCount, request.get_size());
    std::memcpy(body.data(), &version, sizeof(version));
    return body;
  }

  // Returns false for a wrong body.
  bool send_request(Client& client, const Request& request) const {
    if (request.is_write) {
      const std::string body = make_body(request, request.version);
      client.send_request("PUT", request.get_target(), body, client.compute_hex_digest(Algorithm::kSha256, body));
      return true;
    }
    const Bytes body = client.send_request("GET", request.get_target()).body;
    std::uint64_t version = 0;
    std::memcpy(&version, body.data(), std::min(body.size(), sizeof(version)));
    return body == make_body(request, version);
  }

  // A server may have closed an idle connection, so a request that fails on a reused one is repeated.
  std::string_view run_request(std::optional<Client>& client, const Request& request) const {
    while (true) {
      const bool is_reused = client.has_value();
      try {
        if (!client) client.emplace(endpoint_, settings_.credentials);
        return send_request(*client, request) ? "ok" : "wrong";
      } catch (const std::exception& error) {
        client.reset();
        if (is_reused) continue;
        fmt::print(stderr, "{}\n", error.what());
        return "failed";
      }
    }
  }

  void run_connection() {
    std::optional<Client> client;
    while (const std::optional<Request> request = draw_request()) {
      std::this_thread::sleep_until(request->arrival_time);
      if (std::filesystem::exists(settings_.stop_file)) return;
      const std::string_view outcome = run_request(client, *request);
      fmt::print("{:.6f} {:.3f} {} {} {}\n", to_seconds(request->arrival_time.time_since_epoch()),
                 to_seconds(Clock::now() - request->arrival_time) * 1000, request->is_write ? "PUT" : "GET",
                 request->get_size(), outcome);
    }
  }

  Settings settings_;
  Endpoint endpoint_;
  std::mutex mutex_;
  Random random_;
  load::ZipfTable ranks_;
  std::string content_;
  std::uint64_t next_key_index_ = 0;
  TimePoint arrival_time_ = Clock::now();
};

}  // namespace
}  // namespace tierq::s3

int main(int argument_count, char** arguments) try {
  tierq::s3::Settings settings;
  CLI::App program("Sends the reference load to an S3 server");
  program.add_option("address", settings.address, "HOST:PORT of the HTTP endpoint")->required();
  program.add_option("mode", settings.mode, "Write each key, read each key, or send the load")
      ->required()
      ->check(CLI::IsMember({"fill", "verify", "mix"}));
  program.add_option("--access-key", settings.credentials.access_key)->envname("AWS_ACCESS_KEY_ID")->required();
  program.add_option("--secret-key", settings.credentials.secret_key)->envname("AWS_SECRET_ACCESS_KEY")->required();
  program.add_option("--keys", settings.key_count)->check(CLI::Range(10, 100'000'000));
  program.add_option("--rate", settings.rate, "Requests per second of the load")->check(CLI::PositiveNumber);
  program.add_option("--connections", settings.connection_count)->check(CLI::Range(1, 1024));
  program.add_option("--seed", settings.seed);
  program.add_option("--stop-file", settings.stop_file, "The load ends when this file exists");
  CLI11_PARSE(program, argument_count, arguments);
  const tierq::Result<tierq::Endpoint> endpoint = tierq::resolve_address(settings.address);
  if (!endpoint.ok()) throw std::runtime_error(tierq::get_message(endpoint.status()));
  tierq::s3::Load(settings, *endpoint).run_connections();
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
