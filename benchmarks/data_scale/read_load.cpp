#include "data_scale/read_load.h"

#include <future>
#include <mutex>
#include <thread>

#include "data_scale/objects.h"

namespace tierq::data_scale {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::size_t kConnectionCount = 128;
constexpr double kWriteFraction = 0.1;
constexpr int kMaxAttemptCount = 100;

struct Arrival {
  TimePoint time;
  std::uint64_t index = 0;
  bool is_write = false;
};

// Returns the body of the reply.
Bytes send_with_retries(s3::Client& client, const Arrival& arrival) {
  const std::string target = fmt::format("/{}/{}", kBucket, make_object_name(arrival.index));
  const Bytes body = arrival.is_write ? make_object_content(arrival.index) : Bytes();
  for (int attempt = 1;; ++attempt) {
    try {
      return client
          .send_request(arrival.is_write ? "PUT" : "GET", target, body,
                        client.compute_hex_digest(s3::Algorithm::kSha256, body))
          .body;
    } catch (const std::runtime_error&) {
      if (attempt == kMaxAttemptCount) throw;
      std::this_thread::sleep_for(50ms);
    }
  }
}

}  // namespace

void run_load(const LoadSettings& settings) {
  const Endpoint endpoint = resolve_address(settings.address).value();
  const auto to_duration = [](double seconds) {
    return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
  };
  std::mutex mutex;
  TimePoint next_time = Clock::now();
  const TimePoint end_time = next_time + to_duration(settings.seconds);
  Random random(next_time.time_since_epoch().count());
  const auto draw_arrival = [&] {
    const std::scoped_lock lock(mutex);
    next_time += to_duration(-std::log(1 - random.draw_fraction()) / settings.rate);
    const auto zipf_index = static_cast<std::uint64_t>(std::pow(settings.object_count, random.draw_fraction()));
    return Arrival{next_time, random.draw_bool(0.5) ? zipf_index : random.draw_below(settings.object_count),
                   random.draw_bool(kWriteFraction)};
  };
  const auto run_connection = [&] {
    s3::Client client(endpoint, settings.credentials);
    for (Arrival arrival = draw_arrival(); arrival.time < end_time; arrival = draw_arrival()) {
      std::this_thread::sleep_until(arrival.time);
      const Bytes body = send_with_retries(client, arrival);
      if (arrival.is_write) continue;
      if (body != make_object_content(arrival.index))
        throw std::runtime_error(make_object_name(arrival.index) + " has the wrong content");
      fmt::print("{:.6f} {:.6f}\n", to_seconds(arrival.time.time_since_epoch()),
                 to_seconds(Clock::now() - arrival.time));
    }
  };
  std::vector<std::future<void>> connections(kConnectionCount);
  for (auto& connection : connections) connection = std::async(std::launch::async, run_connection);
  for (auto& connection : connections) connection.get();
}

}  // namespace tierq::data_scale
