#pragma once

#include "s3/s3_client.h"

namespace tierq::data_scale {

struct LoadSettings {
  std::string address;
  s3::Credentials credentials;
  std::uint64_t object_count = 0;
  double rate = 0;  // Requests per second.
  double seconds = 0;
};

// Sends 90% GETs and 10% PUTs with Poisson arrivals. Half of the keys are Zipf-distributed and half uniform, so that
// many miss every cache. Prints each GET's arrival on the monotonic clock and its latency since then, in seconds, with
// retries. Throws if a GET has the wrong content.
void run_load(const LoadSettings& settings);

}  // namespace tierq::data_scale
