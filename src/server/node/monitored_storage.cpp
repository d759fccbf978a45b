#include "server/node/monitored_storage.h"

#include <utility>

namespace tierq {

void MonitoredStorage::write(WriteBatch batch, WriteCallback on_durable) {
  storage_.write(std::move(batch), [this, on_durable = std::move(on_durable)](const Status& status) mutable {
    if (!status.ok() && !std::exchange(has_failed_, true)) {
      runtime_.get_logger().error(
          "a storage write failed, so this node acknowledges nothing until its storage is opened again: {}",
          get_message(status));
    }
    if (on_durable) on_durable(status);
  });
}

}  // namespace tierq
