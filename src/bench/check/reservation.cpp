#include "bench/check/promises.h"
#include "bench/check/reserved_service.h"

namespace tierq::check {

Verdict check_reservation(const RunView& view) {
  Verdict verdict{.promise = "reservation"};
  check_reserved_service(view, {TierFractions{}}, false, verdict);
  if (verdict.margin && overlaps_any(view.get_overcommitted_intervals(), {.end = view.get_record().duration})) {
    verdict.message += "; windows with reservations above 80% of capacity are judged under degraded";
  }
  verdict.set_default(PromiseStatus::kNotExercised,
                      "no tenant had a reservation and demand in a 10 s window with enough capacity");
  return verdict;
}

}  // namespace tierq::check
