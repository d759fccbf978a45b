#pragma once

#include "runtime/link_fault.h"
#include "runtime/runtime.h"

namespace tierq {

// Returns a connection that delays the frames of `transport` in both directions by the current value of `fault`, and
// keeps their order. For test clusters only. `runtime` and `fault` outlive the result.
std::unique_ptr<Connection> make_delayed_connection(std::unique_ptr<Connection> transport, Runtime& runtime,
                                                    const LinkFault& fault);

}  // namespace tierq
