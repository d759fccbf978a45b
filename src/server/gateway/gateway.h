#pragma once

#include <memory>

#include "control/client/controller_link.h"
#include "control/client/tenant_client.h"
#include "scheduling/policy/policy.h"
#include "server/gateway/gateway_config.h"
#include "server/gateway/object/object_service.h"
#include "storage/protocol/test_messages.h"

namespace tierq {

// The gateway role. It serves the native protocol until it is destroyed; the S3 server is attached from outside.
class Gateway {
 public:
  // `runtime` and `policy` outlive the gateway. Fails if the address cannot be bound.
  static Result<std::unique_ptr<Gateway>> start(const GatewayConfig& config, Runtime& runtime, const Policy& policy);

  virtual ~Gateway() = default;

  [[nodiscard]] virtual std::string get_address() const = 0;

  // True once the gateway has the cluster map and the tenants. Until then, requests fail with kUnavailable.
  [[nodiscard]] virtual bool is_ready() const = 0;

  // Stops accepting, and refuses new native requests as busy. Those in progress and their streams go on.
  virtual void start_drain() = 0;
  [[nodiscard]] virtual bool has_requests() const = 0;

  virtual ObjectService& get_objects() = 0;
  [[nodiscard]] virtual const TenantClient& get_tenants() const = 0;
  virtual ControllerLink& get_controller_link() = 0;

  // Starts the reports behind `tierq top`, the tenants' metrics, and the status of the CPUs and the network. A
  // simulation omits them unless it examines them (journal/089-usage-reports.md).
  virtual void start_usage_reports() = 0;

  [[nodiscard]] virtual GatewayStats get_stats() const = 0;

  // Since the start of the gateway.
  [[nodiscard]] virtual GatewayUsage get_usage() const = 0;
};

}  // namespace tierq
