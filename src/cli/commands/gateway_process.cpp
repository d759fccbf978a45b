#include "cli/commands/gateway_process.h"

#include <fmt/format.h>

#include <boost/asio/ip/host_name.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <cstdlib>
#include <deque>
#include <future>
#include <thread>

#include "base/allocator/allocator.h"
#include "base/config/files.h"
#include "cli/cluster/cpu_affinity.h"
#include "cli/commands/command.h"
#include "cli/commands/role_process.h"
#include "cli/config/role_config.h"
#include "runtime/completion.h"
#include "scheduling/registry/policies.h"
#include "server/gateway/gateway.h"
#include "server/monitoring/leader_reporter.h"
#include "server/monitoring/mailbox.h"
#include "server/s3/s3_server.h"
#include "storage/protocol/acknowledged_writes.h"

namespace tierq::cli {
namespace {

// About 2,000 native requests, which a pass only decodes, and queues or refuses.
constexpr std::size_t kGatewayReadLimit = 256 * kKiB;

constexpr Duration kPollInterval = 10ms;

// Every thread holds a connection to every node, and a copy of the map and the tenants.
constexpr std::uint32_t kMaxDefaultThreadCount = 8;

// The signals that inject faults reach one thread only.
std::uint32_t choose_thread_count(const config::GatewayFile& file) {
  if (file.thread_count > 0) return file.thread_count;
  if (file.gateway.test_mode) return 1;
  const auto core_count = static_cast<std::uint32_t>(count_usable_cores());
  const auto buffer_count = static_cast<std::uint32_t>(file.gateway.buffer_memory / config::kMinBufferMemory);
  return std::min({kMaxDefaultThreadCount, core_count, buffer_count});
}

// What one logic thread owns. Only `mailbox` is thread-safe.
struct GatewayLoop {
  explicit GatewayLoop(const std::string& name) : runtime(name), mailbox(runtime.get_event_loop()) {}

  Status start_gateway(const config::GatewayFile& file) {
    runtime.get_event_loop().set_batch_interval(file.batch_interval);
    runtime.set_request_read_limit(kGatewayReadLimit);
    auto made = make_policy(file.policy);
    if (!made.ok()) return made.status();
    policy = std::move(*made);
    auto started = Gateway::start(file.gateway, runtime, *policy);
    if (!started.ok()) return started.status();
    gateway = std::move(*started);
    gateway->start_usage_reports();
    return absl::OkStatus();
  }

  Status start_s3_server(const S3Config& config) {
    auto started = S3Server::start(config, runtime, *gateway, &reporter.emplace(*gateway));
    if (started.ok()) s3_server = std::move(*started);
    return started.status();
  }

  // Starts the drain, or continues it. Returns true while requests are in progress.
  bool drain_requests() {
    if (!std::exchange(is_draining, true)) {
      gateway->start_drain();
      if (s3_server) s3_server->start_drain();
    }
    return gateway->has_requests() || (s3_server && s3_server->has_connections());
  }

  RealRuntime runtime;
  monitoring::Mailbox mailbox;
  std::unique_ptr<const Policy> policy;
  std::unique_ptr<Gateway> gateway;
  std::optional<monitoring::LeaderReporter> reporter;
  std::unique_ptr<S3Server> s3_server;
  bool is_draining = false;
};

// A logic thread other than the first. Its methods are called on the first one.
class GatewayThread {
 public:
  explicit GatewayThread(GatewayLoop& first) : first_(first) {}
  GatewayThread(const GatewayThread&) = delete;
  GatewayThread& operator=(const GatewayThread&) = delete;
  ~GatewayThread() {
    if (loop_ != nullptr) loop_->mailbox.post_job([loop = loop_] { loop->runtime.stop(); });
  }

  Status start_thread(const config::GatewayFile& file, std::size_t index) {
    std::promise<Status> started;
    std::future<Status> result = started.get_future();
    thread_ = std::jthread([this, file, index, started = std::move(started)]() mutable {
      GatewayLoop loop(fmt::format("gateway-thread-{}", index));
      Status status = configure_network(loop.runtime, file);
      if (status.ok()) status = loop.start_gateway(file);
      if (status.ok()) loop_ = &loop;
      started.set_value(status);
      if (!status.ok()) return;
      TaskScope scope;
      scope.spawn(join_s3_port(loop, file.s3));
      while (!loop.runtime.is_stop_requested()) loop.runtime.get_event_loop().run_pass();
    });
    return result.get();
  }

  // Yields what `function` returns on this thread.
  template <typename T>
  Task<T> call_function(T (*function)(GatewayLoop&)) {
    return await_callback<T>(first_.runtime, [this, function](const auto& callback) {
      loop_->mailbox.post_job([&reply_mailbox = first_.mailbox, loop = loop_, function, callback] {
        reply_mailbox.post_job([callback, result = function(*loop)] { callback(result); });
      });
    });
  }

 private:
  // The process is ready when its first thread is, so no other may take a connection that it cannot serve.
  static Task<> join_s3_port(GatewayLoop& loop, S3Config config) {
    while (!loop.gateway->is_ready()) co_await sleep_for(loop.runtime, kPollInterval);
    const Status status = loop.is_draining ? absl::OkStatus() : loop.start_s3_server(config);
    if (!status.ok()) loop.runtime.get_logger().error("this thread serves no S3 requests: {}", get_message(status));
  }

  GatewayLoop& first_;
  GatewayLoop* loop_ = nullptr;
  std::jthread thread_;
};

using GatewayThreads = std::deque<GatewayThread>;

monitoring::GatewaySnapshot take_snapshot(GatewayLoop& loop) {
  return {loop.gateway->get_stats(), loop.gateway->get_usage()};
}

Task<monitoring::GatewaySnapshot> collect_snapshots(GatewayLoop& first, GatewayThreads& threads) {
  monitoring::GatewaySnapshot total = take_snapshot(first);
  for (GatewayThread& thread : threads) {
    const monitoring::GatewaySnapshot snapshot = co_await thread.call_function(take_snapshot);
    total.stats.queued_count += snapshot.stats.queued_count;
    total.usage.add_usage(snapshot.usage);
  }
  co_return total;
}

// Ends when the requests in progress have finished, after `timeout`, or at a second signal.
Task<> drain_process(GatewayLoop& first, GatewayThreads& threads, Duration timeout) {
  RealRuntime& runtime = first.runtime;
  const TimePoint deadline = runtime.now() + timeout;
  while (true) {
    bool has_requests = first.drain_requests();
    for (GatewayThread& thread : threads) {
      if (co_await thread.call_function(+[](GatewayLoop& loop) { return loop.drain_requests(); })) has_requests = true;
    }
    if (!has_requests) co_return;
    if (runtime.now() >= deadline || runtime.is_stop_requested()) {
      runtime.get_logger().warn("ending the requests that are still in progress");
      co_return;
    }
    co_await sleep_for(runtime, kPollInterval);
  }
}

// systemd sets the variable for a unit with `CacheDirectory`.
std::filesystem::path get_cache_path(const std::filesystem::path& config_file) {
  const char* directory = std::getenv("CACHE_DIRECTORY");
  return (directory == nullptr ? config_file : directory / config_file.filename()).string() + ".cache";
}

// `writer` has one thread, so that a slow device delays no request.
void attach_cache_file(GatewayConfig& gateway, const std::filesystem::path& path, boost::asio::thread_pool& writer,
                       GatewayLoop& loop) {
  constexpr std::size_t kMaxCacheSize = 32 * kMiB;
  gateway.cache = config::read_file(path, kMaxCacheSize).value_or("");
  gateway.save_cache = [path, &writer, &loop](Bytes cache) {
    boost::asio::post(writer, [path, &loop, cache = std::move(cache)] {
      const Status status = config::write_private_file(path, cache, /*sync=*/true);
      if (status.ok()) return;
      loop.mailbox.post_job([&loop, status] {
        loop.runtime.get_logger().warn(
            "{}; set CACHE_DIRECTORY to a writable directory, or a restart needs a controller", get_message(status));
      });
    });
  };
}

}  // namespace

Status run_gateway(const std::filesystem::path& config_file) {
  Result<config::GatewayFile> file = config::load_gateway_file(config_file);
  if (!file.ok()) return to_input_error(file.status());
  const std::uint32_t thread_count = choose_thread_count(*file);
  file->gateway.buffer_memory /= thread_count;
  file->s3.max_connection_count = divide_rounding_up(file->s3.max_connection_count, thread_count);
  if (thread_count > 1) file->s3.port_sharing = PortSharing::kFirst;

  GatewayLoop first("gateway");
  file->gateway.process_id = first.runtime.get_random().draw_bits() | 1U;
  file->gateway.write_registry = std::make_shared<WriteRegistry>();
  retain_freed_memory();
  Status status = configure_process(first.runtime, file->gateway.test_mode, *file);
  boost::asio::thread_pool cache_writer(1);
  attach_cache_file(file->gateway, get_cache_path(config_file), cache_writer, first);
  if (status.ok()) status = first.start_gateway(*file);
  if (status.ok()) status = first.start_s3_server(file->s3);
  if (!status.ok()) return status;

  file->gateway.listen_address.clear();
  file->gateway.save_cache = nullptr;
  file->s3.port_sharing = PortSharing::kLater;
  const std::string s3_address = first.s3_server->get_address();
  // The host stays as it was configured, because it is also a domain of virtual-hosted requests.
  file->s3.listen_address.replace(file->s3.listen_address.rfind(':'), std::string::npos,
                                  s3_address.substr(s3_address.rfind(':')));
  reserve_huge_pages_for_new_threads(thread_count - 1);
  GatewayThreads threads;
  for (std::size_t index = 1; status.ok() && index < thread_count; ++index)
    status = threads.emplace_back(first).start_thread(*file, index);
  if (!status.ok()) return status;

  status = serve_until_stopped(
      first.runtime, monitoring::make_routes(*first.gateway, [&] { return collect_snapshots(first, threads); }),
      file->monitoring,
      fmt::format("{} (native) and {} (S3), threads = {}", first.gateway->get_address(), s3_address, thread_count));
  if (status.ok()) first.runtime.run_task(drain_process(first, threads, file->drain_timeout));
  cache_writer.join();
  return status;
}

}  // namespace tierq::cli
