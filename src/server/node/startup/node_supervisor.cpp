#include "server/node/startup/node_supervisor.h"

#include <deque>

namespace tierq {
namespace {

// Lets the user of a storage end before its reads and writes do.
class DetachableStorage final : public Storage {
 public:
  explicit DetachableStorage(Storage& storage) : storage_(storage) {}

  Result<std::optional<Bytes>> get(std::string_view key) override { return storage_.get(key); }
  void read(std::string_view key, bool allows_file_range, ReadCallback on_read) override {
    storage_.read(key, allows_file_range,
                  [this, user = user_number_, on_read = std::move(on_read)](auto value) mutable {
                    if (user == user_number_) on_read(std::move(value));
                  });
  }
  bool is_cached(std::string_view key) override { return storage_.is_cached(key); }
  std::optional<std::string_view> find_cached_value(std::string_view key) override {
    return storage_.find_cached_value(key);
  }
  Status scan(std::string_view begin, std::string_view end, ScanVisitor visitor) override {
    return storage_.scan(begin, end, visitor);
  }
  void prefetch(const ScanRange& range, PrefetchCallback on_cached) override {
    storage_.prefetch(range, [this, user = user_number_, on_cached = std::move(on_cached)]() mutable {
      if (user == user_number_) on_cached();
    });
  }
  void evict_range(const Bytes& begin, const Bytes& end, PrefetchCallback on_evicted) override {
    storage_.evict_range(begin, end, [this, user = user_number_, on_evicted = std::move(on_evicted)]() mutable {
      if (user == user_number_) on_evicted();
    });
  }
  void run_nonblocking(absl::FunctionRef<void()> function) override { storage_.run_nonblocking(function); }
  void read_range(const ScanRange& range, RangeCallback on_read) override {
    storage_.read_range(range, [this, user = user_number_, on_read = std::move(on_read)](auto entries) mutable {
      if (user == user_number_) on_read(std::move(entries));
    });
  }
  std::uint64_t get_free_bytes() override { return storage_.get_free_bytes(); }
  Volume& get_volume(std::uint8_t disk_index) override { return storage_.get_volume(disk_index); }
  void reopen_volume(std::uint8_t disk_index, std::optional<std::string> path) override {
    storage_.reopen_volume(disk_index, std::move(path));
  }

  void write(WriteBatch batch, WriteCallback on_durable) override {
    callbacks_.push_back(std::move(on_durable));
    storage_.write(std::move(batch), [this](const Status& status) {
      WriteCallback callback = std::move(callbacks_.front());
      callbacks_.pop_front();
      if (callback) callback(status);
    });
  }

  void drop_callbacks() {
    for (WriteCallback& callback : callbacks_) callback = nullptr;
    ++user_number_;
  }

 private:
  Storage& storage_;
  std::deque<WriteCallback> callbacks_;
  std::uint64_t user_number_ = 0;
};

class NodeSupervisor final : public Node {
 public:
  NodeSupervisor(Runtime& runtime, Storage& storage, NodeFactory factory)
      : storage_(storage),
        factory_(std::move(factory)),
        restart_timer_(runtime.get_timers(), [this] { restart_node(); }) {}

  Status start_node() {
    auto node = factory_(storage_, [this] { restart_timer_.start_immediately(); });
    if (!node.ok()) return node.status();
    node_ = std::move(*node);
    address_ = node_->get_address();
    return absl::OkStatus();
  }

  [[nodiscard]] std::string get_address() const override { return address_; }
  [[nodiscard]] Status get_fatal_error() const override { return node_ ? node_->get_fatal_error() : start_error_; }

  Result<NodeStats> get_stats() override {
    return node_ ? node_->get_stats() : absl::UnavailableError("the node is restarting");
  }

 private:
  void restart_node() {
    // The process is about to exit with that error.
    if (!get_fatal_error().ok()) return;
    node_.reset();
    storage_.drop_callbacks();
    storage_.write({}, [this](const Status& status) { start_error_ = status.ok() ? start_node() : status; });
  }

  DetachableStorage storage_;
  NodeFactory factory_;
  std::string address_;
  Status start_error_;
  Timer restart_timer_;
  std::unique_ptr<Node> node_;  // Null during a restart.
};

}  // namespace

Result<std::unique_ptr<Node>> supervise_node(Runtime& runtime, Storage& storage, NodeFactory start_incarnation) {
  auto supervisor = std::make_unique<NodeSupervisor>(runtime, storage, std::move(start_incarnation));
  if (Status status = supervisor->start_node(); !status.ok()) return status;
  return supervisor;
}

}  // namespace tierq
