#include "bench/check/promises.h"

#include <future>

namespace tierq::check {

std::vector<Verdict> check_promises(const RunView& view) {
  std::vector<std::future<Verdict>> futures;
  for (const auto checker : {check_saved, check_answered, check_reservation, check_limit, check_repair_floor,
                             check_degraded, check_weight, check_overload, check_isolation}) {
    futures.push_back(std::async(std::launch::async, checker, std::cref(view)));
  }
  std::vector<Verdict> verdicts;
  verdicts.reserve(futures.size());
  for (std::future<Verdict>& future : futures) verdicts.push_back(future.get());
  return verdicts;
}

}  // namespace tierq::check
