#pragma once

#include <string_view>

#include "storage/store/record.h"

// The two keys that hold the Paxos state of a key's conditional writes.
namespace tierq {

inline constexpr std::string_view kPromiseKeyPrefix = "cp";
inline constexpr std::string_view kProposalKeyPrefix = "ca";

inline Bytes make_promise_key(Bytes key) { return key.insert(sizeof(TenantId), kPromiseKeyPrefix); }
inline Bytes make_proposal_key(Bytes key) { return key.insert(sizeof(TenantId), kProposalKeyPrefix); }

// Whether `record` is certainly a promise or a proposal. `key` includes the tenant.
//
// The key alone does not tell: the configurations of buckets named `a*` and `p*` have the same prefixes. One of those
// that is deleted looks like the promise of a key that ends in `/NUMBER/LETTER`. Both yield false, because a promise is
// also correct under the stricter rules for other records.
bool is_consensus_record(std::string_view key, const Record& record);

}  // namespace tierq
