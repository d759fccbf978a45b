#include "scheduling/resources/resource.h"

#include <fmt/format.h>

namespace tierq {

Status make_shortage_status(Resource resource) {
  const Duration retry_delay = resource == Resource::kCpu ? 100ms : 1s;
  return make_busy_status(fmt::format("the tenant is throttled: it uses its whole share of the {}",
                                      kResourceNames[static_cast<std::size_t>(resource)]),
                          retry_delay);
}

}  // namespace tierq
