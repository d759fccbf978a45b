#include "server/node/startup/storage_reopener.h"

#include "runtime/completion.h"

namespace tierq {
namespace {

constexpr Duration kCheckInterval = 1s;

class ReopeningNode final : public Node {
 public:
  ReopeningNode(Runtime& runtime, StorageOpener open_storage, NodeStarter start_node)
      : runtime_(runtime), open_storage_(std::move(open_storage)), start_node_(std::move(start_node)) {
    reopen_or_report();
    tasks_.spawn(watch_storage());
  }

  [[nodiscard]] std::string get_address() const override { return node_ ? node_->get_address() : ""; }
  [[nodiscard]] Status get_fatal_error() const override { return node_ ? node_->get_fatal_error() : get_open_error(); }
  [[nodiscard]] Status get_open_error() const {
    return absl::IsOutOfRange(reopen_status_) ? absl::OkStatus() : reopen_status_;
  }
  Result<NodeStats> get_stats() override { return node_ ? node_->get_stats() : reopen_status_; }

 private:
  Task<> watch_storage() {
    while (reopen_status_.ok() || absl::IsOutOfRange(reopen_status_)) {
      co_await sleep_until(runtime_, runtime_.get_next_tick(kCheckInterval));
      if (!node_) {
        reopen_status_ = reopen_storage();
        continue;
      }
      const Status status =
          co_await await_callback<Status>(runtime_, [&](const auto& callback) { storage_->check_files(callback); });
      if (absl::IsOutOfRange(status) && storage_->get_free_bytes() >= kMinReopenFreeBytes) {
        runtime_.get_logger().info("the volume has free space again, so the node reopens its storage");
        reopen_or_report();
      } else if (absl::IsNotFound(status)) {
        runtime_.get_logger().error("{}, so the node reopens its storage", get_message(status));
        reopen_or_report();
      }
    }
  }

  void reopen_or_report() {
    reopen_status_ = reopen_storage();
    if (absl::IsOutOfRange(reopen_status_))
      runtime_.get_logger().error("{}; the node retries until there is space", get_message(reopen_status_));
  }

  Status reopen_storage() {
    node_.reset();
    storage_.reset();
    Result<std::unique_ptr<Storage>> storage = open_storage_();
    if (!storage.ok()) return storage.status();
    storage_ = std::move(*storage);
    Result<std::unique_ptr<Node>> node = start_node_(*storage_);
    if (node.ok()) node_ = std::move(*node);
    return node.ok() ? absl::OkStatus() : node.status();
  }

  Runtime& runtime_;
  StorageOpener open_storage_;
  NodeStarter start_node_;
  std::unique_ptr<Storage> storage_;
  std::unique_ptr<Node> node_;  // Null if `reopen_status_` is an error.
  Status reopen_status_;
  TaskScope tasks_;
};

}  // namespace

Result<std::unique_ptr<Node>> start_reopening_node(Runtime& runtime, StorageOpener open_storage,
                                                   NodeStarter start_node) {
  auto node = std::make_unique<ReopeningNode>(runtime, std::move(open_storage), std::move(start_node));
  if (Status status = node->get_open_error(); !status.ok()) return status;
  return node;
}

}  // namespace tierq
