// Puts new objects into a new bucket of any S3 server, gets them with Zipf popularity and lists them. Every answer is
// checked. Prints one line per phase, with the CPU time that the server's processes used.
#include <CLI/CLI.hpp>
#include <atomic>
#include <cstring>
#include <future>
#include <thread>

#include "base/random.h"
#include "s3/s3_client.h"
#include "server/s3/request/xml.h"

namespace tierq::s3 {
namespace {

using Clock = std::chrono::steady_clock;
using Seconds = std::chrono::duration<double>;

// Objects are slices of one random buffer, each at its own offset.
constexpr std::size_t kOffsetCount = 16 * kMiB;

constexpr std::uint64_t kKeysPerPrefix = 2000;
constexpr std::uint64_t kPageCount = 30;

struct Settings {
  std::string address;
  Credentials credentials;
  std::string label = "server";
  std::vector<pid_t> server_pids;
  std::uint64_t object_size = 4 * kKiB;
  std::uint64_t max_request_count = std::numeric_limits<std::uint64_t>::max();
  double max_phase_seconds = 3;
  double settle_seconds = 0.5;
  std::size_t connection_count = 32;
  int overwrite_count = 0;
  bool list = false;
};

class Benchmark {
 public:
  Benchmark(Settings settings, Endpoint endpoint) : settings_(std::move(settings)), endpoint_(std::move(endpoint)) {
    Random random(Clock::now().time_since_epoch().count());
    bucket_path_ = fmt::format("/benchmark-{:016x}", random.draw_bits());
    content_.resize(settings_.object_size + kOffsetCount);
    for (std::size_t offset = 0; offset + sizeof(std::uint64_t) <= content_.size(); offset += sizeof(std::uint64_t)) {
      const std::uint64_t bits = random.draw_bits();
      std::memcpy(&content_[offset], &bits, sizeof(bits));
    }
  }

  void run_phases() {
    make_client().send_request("PUT", bucket_path_);
    object_count_ = run_phase("PUT", &Benchmark::put_object, settings_.connection_count, settings_.max_request_count);
    for (int count = 0; count < settings_.overwrite_count; ++count)
      run_phase("PUT", &Benchmark::put_object, settings_.connection_count, object_count_);
    run_phase("GET", &Benchmark::get_object, settings_.connection_count, settings_.max_request_count);
    if (!settings_.list) return;
    run_phase("LIST", &Benchmark::list_objects, 1, 1);
    run_phase("PAGE", &Benchmark::list_page<1000>, 1, kPageCount);
    run_phase("KEY", &Benchmark::list_page<1>, 1, kPageCount);
    run_phase("DIRS", &Benchmark::list_prefixes, 1, kPageCount);
    if (run_phase("DEL", &Benchmark::delete_object, settings_.connection_count, object_count_) == object_count_)
      run_phase("NONE", &Benchmark::list_empty_bucket, 1, 1);
  }

 private:
  // Returns the time spent waiting for the server.
  using Operation = Seconds (Benchmark::*)(Client& client, std::uint64_t index) const;

  [[nodiscard]] Client make_client() const { return {endpoint_, settings_.credentials}; }

  [[nodiscard]] static std::string make_key(std::uint64_t index) {
    return fmt::format("{:06}/object-{:04}", index / kKeysPerPrefix, index % kKeysPerPrefix);
  }

  [[nodiscard]] std::string_view get_content(std::uint64_t index) const {
    return std::string_view(content_).substr(mix_bits(index) % kOffsetCount, settings_.object_size);
  }

  [[nodiscard]] Seconds read_server_cpu_time() const {
    Seconds total{};
    for (const pid_t pid : settings_.server_pids) {
      clockid_t clock = 0;
      timespec time{};
      if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
        throw std::runtime_error(fmt::format("cannot read the CPU time of process {}", pid));
      }
      total += std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
    }
    return total;
  }

  // Returns the number of requests, whose indexes count up from 0.
  std::uint64_t run_phase(std::string_view name, Operation operation, std::size_t connection_count,
                          std::uint64_t max_count) const {
    const Seconds start_cpu_time = read_server_cpu_time();
    const Clock::time_point start_time = Clock::now();
    std::atomic<std::uint64_t> next_index = 0;
    const auto run_connection = [&] {
      Client client = make_client();
      Seconds latency_sum{};
      while (Clock::now() - start_time < Seconds(settings_.max_phase_seconds)) {
        const std::uint64_t index = next_index++;
        if (index >= max_count) break;
        latency_sum += (this->*operation)(client, index);
      }
      return latency_sum;
    };
    std::vector<std::future<Seconds>> connections(connection_count);
    for (auto& connection : connections) connection = std::async(std::launch::async, run_connection);
    Seconds latency_sum{};
    for (auto& connection : connections) latency_sum += connection.get();
    const Seconds elapsed = Clock::now() - start_time;
    std::this_thread::sleep_for(Seconds(settings_.settle_seconds));

    const std::uint64_t request_count = std::min(next_index.load(), max_count);
    const auto divisor = static_cast<double>(request_count);
    fmt::print(
        "{:<8} {:<4} {:>10} B {:>8} requests {:>8.0f} requests/s {:>10.2f} ms mean latency {:>9.0f} us CPU/request\n",
        settings_.label, name, settings_.object_size, request_count, divisor / elapsed.count(),
        latency_sum.count() * 1e3 / divisor, (read_server_cpu_time() - start_cpu_time).count() * 1e6 / divisor);
    return request_count;
  }

  Seconds put_object(Client& client, std::uint64_t index) const {
    const std::string_view content = get_content(index);
    std::string payload_hash = client.compute_hex_digest(Algorithm::kSha256, content);
    const Clock::time_point start_time = Clock::now();
    const ClientReply reply =
        client.send_request("PUT", bucket_path_ + "/" + make_key(index), content, std::move(payload_hash));
    const Seconds latency = Clock::now() - start_time;
    if (reply.etag != fmt::format("\"{}\"", client.compute_hex_digest(Algorithm::kMd5, content))) {
      throw std::runtime_error(fmt::format("the ETag {} of {} is not its MD5", reply.etag, make_key(index)));
    }
    return latency;
  }

  // The Zipf exponent is 1.
  Seconds get_object(Client& client, std::uint64_t request_index) const {
    const auto index =
        static_cast<std::uint64_t>(std::pow(object_count_ + 1, Random(request_index).draw_fraction())) - 1;
    const Clock::time_point start_time = Clock::now();
    const ClientReply reply = client.send_request("GET", bucket_path_ + "/" + make_key(index));
    const Seconds latency = Clock::now() - start_time;
    if (reply.body != get_content(index)) throw std::runtime_error(make_key(index) + " has the wrong content");
    return latency;
  }

  Seconds list_objects(Client& client, std::uint64_t /*index*/) const {
    const Clock::time_point start_time = Clock::now();
    std::uint64_t key_count = 0;
    std::string token;
    do {
      const std::string parameter = token.empty() ? "" : "continuation-token=" + http::encode_component(token) + "&";
      const ClientReply reply = client.send_request("GET", bucket_path_ + "?" + parameter + "list-type=2");
      const auto document = parse_xml(reply.body, "ListBucketResult");
      if (!document.ok()) throw std::runtime_error(get_message(document.status()));
      for (const pugi::xml_node entry : document->document_element().children("Contents")) {
        const std::string expected = make_key(key_count++);
        if (entry.child_value("Key") != expected) throw std::runtime_error("the listing lacks " + expected);
      }
      token = document->document_element().child_value("NextContinuationToken");
    } while (!token.empty());
    if (key_count != object_count_) {
      throw std::runtime_error(fmt::format("the listing has {} keys, expected {}", key_count, object_count_));
    }
    return Clock::now() - start_time;
  }

  // Requests one page, which must have `expected_count` entries.
  Seconds list_entries(Client& client, std::string_view query, std::uint64_t expected_count) const {
    const Clock::time_point start_time = Clock::now();
    const ClientReply reply = client.send_request("GET", fmt::format("{}?{}", bucket_path_, query));
    const Seconds latency = Clock::now() - start_time;
    if (reply.body.find(fmt::format("<KeyCount>{}<", expected_count)) == Bytes::npos)
      fmt::print("the listing {} does not have the expected {} entries\n", query, expected_count);
    return latency;
  }

  template <std::uint64_t kMaxCount>
  Seconds list_page(Client& client, std::uint64_t request_index) const {
    const std::uint64_t index = mix_bits(request_index) % object_count_;
    return list_entries(
        client,
        fmt::format("list-type=2&max-keys={}&start-after={}", kMaxCount, http::encode_component(make_key(index))),
        std::min(kMaxCount, object_count_ - index - 1));
  }

  Seconds list_prefixes(Client& client, std::uint64_t /*index*/) const {
    return list_entries(client, "delimiter=%2F&list-type=2",
                        std::min<std::uint64_t>(1000, ((object_count_ - 1) / kKeysPerPrefix) + 1));
  }

  Seconds list_empty_bucket(Client& client, std::uint64_t /*index*/) const {
    return list_entries(client, "list-type=2&max-keys=1", 0);
  }

  Seconds delete_object(Client& client, std::uint64_t index) const {
    const Clock::time_point start_time = Clock::now();
    client.send_request("DELETE", bucket_path_ + "/" + make_key(index));
    return Clock::now() - start_time;
  }

  Settings settings_;
  Endpoint endpoint_;
  std::string bucket_path_;
  Bytes content_;
  std::uint64_t object_count_ = 0;
};

}  // namespace
}  // namespace tierq::s3

int main(int argument_count, char** arguments) {
  tierq::s3::Settings settings;
  CLI::App program("Measures PUT, GET and listings of an S3 server");
  program.option_defaults()->always_capture_default();
  program.add_option("address", settings.address, "HOST:PORT of the HTTP endpoint")->required();
  program.add_option("--access-key", settings.credentials.access_key)->envname("AWS_ACCESS_KEY_ID")->required();
  program.add_option("--secret-key", settings.credentials.secret_key)->envname("AWS_SECRET_ACCESS_KEY")->required();
  program.add_option("--label", settings.label, "The first column of the output");
  program.add_option("--pids", settings.server_pids, "The server's processes")->delimiter(',');
  program.add_option("--size", settings.object_size, "Of each object")->transform(CLI::AsSizeValue(false));
  program.add_option("--count", settings.max_request_count, "Most requests per phase")->check(CLI::PositiveNumber);
  program.add_option("--seconds", settings.max_phase_seconds, "Longest phase")->check(CLI::PositiveNumber);
  program.add_option("--settle", settings.settle_seconds, "Seconds after a phase in which CPU time still counts");
  program.add_option("--connections", settings.connection_count)->check(CLI::Range(1, 1024));
  program.add_option("--overwrite", settings.overwrite_count, "How often to put all objects again");
  program.add_flag(
      "--list", settings.list,
      "Also lists all objects, pages of 1,000 keys and of one, the common prefixes, and the bucket after deleting all");
  CLI11_PARSE(program, argument_count, arguments);
  try {
    const tierq::Result<tierq::Endpoint> endpoint = tierq::resolve_address(settings.address);
    if (!endpoint.ok()) throw std::runtime_error(tierq::get_message(endpoint.status()));
    tierq::s3::Benchmark(settings, *endpoint).run_phases();
  } catch (const std::exception& error) {
    fmt::print(stderr, "{}: {}\n", settings.label, error.what());
    return 1;
  }
}
