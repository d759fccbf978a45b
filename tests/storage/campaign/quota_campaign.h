#pragma once

#include "storage/campaign/campaign.h"

namespace tierq::campaign {

// Tenants write to their quotas and delete again, while cells, random sets of nodes and all controllers stop, pause,
// restart and are cut off. No tenant may pass its quota by more than its writes in flight and 5 s of its write rate, or
// get 507 that far below it. Without a partition, no write may fail for lack of a measurement from 5 s after a fault
// on. From 15 s after the last fault's end, no write may get 503 for its quota.
CampaignResult run_quota_campaign(std::uint64_t seed);

// Repeats parts, and aborts, replaces and deletes multipart objects, while gateways restart during or directly after
// the requests. The unreferenced parts must stop counting against the quota, and those of aborts and deletes be
// collected.
CampaignResult run_part_campaign(std::uint64_t seed);

// Aborts, replaces and deletes multipart objects while three to eight of 18 nodes stop, and may restart the gateway
// after each request. No write below the quota may get 507, and the count must be exact again after the outage.
CampaignResult run_garbage_campaign(std::uint64_t seed);

// Has no fault. Completions race with deletes, PUTs and each other, parts are replaced and sent twice at once, and a
// tenant with a low limit deletes objects among a backlog of erasures. From 5 s later, each write must get 200 below
// the quota and 507 at it.
CampaignResult run_quota_race_campaign(std::uint64_t seed);

}  // namespace tierq::campaign
