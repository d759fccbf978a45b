#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/task.h"
#include "control/client/cluster_access.h"
#include "net/rpc/client.h"
#include "runtime/real/real_runtime.h"

namespace tierq::cli {

// Fails with kPermissionDenied if one of `secrets` is set and was not generated. The error names `process` and the keys
// of those secrets.
Status check_secrets_generated(const std::string& process, const std::map<std::string, std::string>& secrets);

// Lets a process run with a chosen secret only until the upgrade from 0.6.0, which allowed those, is finalized. It
// tells the controllers, so that they refuse the finalization, and stops the runtime if that has happened nevertheless.
class SecretGuard {
 public:
  using ControllerLister = std::function<std::vector<std::string>()>;

  // Does nothing if `secret_status`, the result of `check_secrets_generated`, is OK.
  SecretGuard(RealRuntime& runtime, const Status& secret_status, const std::string& cluster_secret,
              ControllerLister list_controllers);

  // For a node or a gateway.
  SecretGuard(RealRuntime& runtime, const std::string& process, const ClusterAccess& access);

  // Not OK once it has stopped the runtime.
  [[nodiscard]] const Status& get_fatal_error() const { return fatal_error_; }

 private:
  Task<> report_until_finalized(std::string description, ControllerLister list_controllers);

  RealRuntime& runtime_;
  rpc::Client client_;
  Status fatal_error_;
  TaskScope scope_;
};

}  // namespace tierq::cli
