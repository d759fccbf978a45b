#pragma once

#include "bench/sim_cluster/sim_cluster.h"
#include "storage/campaign/campaign.h"

namespace tierq::campaign {

// A small cluster with several S3 gateways and short timeouts.
SimClusterConfig draw_s3_cluster_config(Random& random);

// Races lifecycle passes with overwrites and changes of tags, and changes the ACLs and CORS rules of buckets, under
// random faults. No object that the rule no longer selects may be lost, and a last pass must delete all others. Every
// gateway must obey an acknowledged change of access.
CampaignResult run_configuration_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
