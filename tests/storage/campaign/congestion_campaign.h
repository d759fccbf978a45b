#pragma once

#include "storage/campaign/campaign.h"

namespace tierq::campaign {

// Gives two nodes, or a gateway, a slow link with a queue, and may disconnect them for some seconds. Beside slow nodes
// every request must succeed. A slow gateway must serve again once its load has fallen, on the same link.
CampaignResult run_congestion_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
