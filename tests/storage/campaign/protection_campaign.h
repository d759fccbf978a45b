#pragma once

#include "storage/campaign/campaign.h"

namespace tierq::campaign {

// Fails, retires and fills disks, drains nodes and cuts a gateway's link, in equal and unequal racks or zones. Every
// write must succeed, also while the nodes of a passed stop check are down. After each status, every object must be
// readable without any domain that it does not name, and without any two nodes if it reports full redundancy. The run
// ends with the loss of the worst such set.
CampaignResult run_protection_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
