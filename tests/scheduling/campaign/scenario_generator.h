#pragma once

#include <cstdint>
#include <string>
#include <string_view>

// Each profile returns a scenario file that is a function of `seed`. Both draw every kind of fault, and leave out only
// the schedules that destroy the data of more than two nodes.
namespace tierq::campaign {

// Disks of up to 25 ms, and tenants of any size, down to a fraction of a request per second.
std::string generate_stress_scenario(std::uint64_t seed);

// Disks of 0.5-10 ms. A tenant reserves nothing or at least 10 requests per second, at its mean price. Half of the
// seeds reserve over 70% of the capacity.
std::string generate_realistic_scenario(std::uint64_t seed);

// Gives some tenant groups of the scenario file `text` one to three traffic classes with loads of their own. It draws
// from a separate stream, and changes nothing else.
std::string add_random_classes(std::string text, std::uint64_t seed);

// Makes all clients of the scenario file `text` use S3, and close their connections at timeouts that they do not
// announce.
std::string hide_client_timeouts(std::string text);

inline constexpr std::string_view kTransferTenantName = "transfers";

// Adds a tenant that asks for three times its reservation in requests of 2-27 stripes. Its timeout is at least four
// times one request at that rate. It draws from a separate stream, and changes nothing else.
std::string add_transfer_tenant(std::string text, std::uint64_t seed);

// Whether the realistic scenario of `seed` has 300-1,500 tenants on 200-500 disks.
constexpr bool is_large_seed(std::uint64_t seed) { return seed % 10 == 0; }

}  // namespace tierq::campaign
