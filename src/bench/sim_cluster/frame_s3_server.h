#pragma once

#include <memory>
#include <string>

#include "runtime/sim/sim_process.h"

namespace tierq {

class Gateway;

// Runs a gateway's S3 service in the simulator, until the result is destroyed. Requests arrive as HTTP text over
// `stream::FrameStream`, so everything but the socket layer and its connection limits is the product's code.
// `runtime` and `gateway` outlive the result.
Result<std::unique_ptr<Listener>> start_frame_s3_server(SimProcess& runtime, Gateway& gateway,
                                                        const std::string& address);

}  // namespace tierq
