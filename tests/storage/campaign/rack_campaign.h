#pragma once

#include "storage/campaign/campaign.h"
#include "storage/campaign/register_client.h"

namespace tierq::campaign {

// Writes while two nodes are stopped, cut off, slow or full, and then destroys a rack before they recover. Each
// acknowledged write must be readable from outside every rack, and every key must survive. A second cluster
// loses only a gateway's link, and its objects must be readable from outside every rack that the status does not name.
CampaignResult run_rack_campaign(std::uint64_t seed);

// The first half of that with zones in the place of racks, which may lie within them.
CampaignResult run_zone_loss(std::uint64_t seed);

// Writes through the outage of a zone and its end, while other nodes and the leader crash. Then does `run_zone_loss`.
CampaignResult run_zone_campaign(std::uint64_t seed);

// Ends the run, and adds `status` and the verdict on the history of `client` to `result`.
CampaignResult summarize_history(SimCluster& cluster, const RegisterClient& client, const Status& status,
                                 CampaignResult result = {});

}  // namespace tierq::campaign
