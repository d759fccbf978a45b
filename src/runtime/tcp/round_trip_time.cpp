#include "runtime/tcp/round_trip_time.h"

// glibc's <netinet/tcp.h>, which Asio includes, lacks `tcpi_min_rtt` and conflicts with this header.
#include <linux/tcp.h>
#include <netinet/in.h>

#include <limits>

namespace tierq {

Duration read_min_round_trip_time(int socket) {
  constexpr auto kNoSample = std::numeric_limits<decltype(tcp_info::tcpi_min_rtt)>::max();
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) != 0 || info.tcpi_min_rtt == kNoSample) return {};
  return std::chrono::microseconds(info.tcpi_min_rtt);
}

}  // namespace tierq
