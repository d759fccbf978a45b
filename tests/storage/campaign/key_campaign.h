#pragma once

#include "storage/campaign/campaign.h"

namespace tierq::campaign {

// Adds restricted and expiring keys, revokes them and rotates the primary key, under random faults. No gateway may
// serve a request outside its key's scope, after the key's expiry, or from a second after its revocation was
// acknowledged. None may answer 403 to a request that the key allows, from a second after its addition was
// acknowledged.
CampaignResult run_key_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
