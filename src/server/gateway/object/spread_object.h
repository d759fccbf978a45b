#pragma once

#include "server/gateway/stripe/stripe_store.h"

// Reads and writes an object as a head and tail stripes (storage/store/tail_stripe.h), each of which is an object of
// one stripe.
namespace tierq {

struct SpreadObject {
  StripeStore& stripes;
  Requester requester;
  Bytes key;    // With the tenant.
  Record head;  // Has a `whole_layout`.
};

// `head` reads or writes stripe 0.
std::unique_ptr<ObjectReader> make_spread_reader(SpreadObject object, std::unique_ptr<ObjectReader> head);
std::unique_ptr<ObjectWriter> make_spread_writer(SpreadObject object, std::unique_ptr<StripeWriter> head);

}  // namespace tierq
