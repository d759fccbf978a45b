#pragma once

#include "storage/campaign/campaign.h"

namespace tierq::campaign {

// Writes while two nodes are stopped, cut off, slow or full, and then destroys a rack before they recover. Each
// acknowledged write must be readable from outside every rack, and every key must survive. A second cluster
// loses only a gateway's link, and its objects must be readable from outside every rack that the status does not name.
CampaignResult run_rack_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
