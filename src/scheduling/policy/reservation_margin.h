#pragma once

namespace tierq {

// The service that a policy adds to a reservation, so that every window reaches it. Weights divide only what is above
// both. A run record declares it, and the `weight` promise bounds it.
struct ReservationMargin {
  double fraction = 0.03;    // Of the reservation.
  double request_count = 0;  // Of the tenant's largest requests, in each window of 10 s.
};

}  // namespace tierq
