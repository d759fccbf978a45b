#pragma once

#include <string_view>

#include "base/types.h"

// The two keys that hold the Paxos state of a key's conditional writes.
namespace tierq {

inline constexpr std::string_view kPromiseKeyPrefix = "cp";
inline constexpr std::string_view kProposalKeyPrefix = "ca";

inline Bytes make_promise_key(Bytes key) { return key.insert(sizeof(TenantId), kPromiseKeyPrefix); }
inline Bytes make_proposal_key(Bytes key) { return key.insert(sizeof(TenantId), kProposalKeyPrefix); }

inline bool is_consensus_key(std::string_view key) {
  if (key.size() < sizeof(TenantId)) return false;
  key.remove_prefix(sizeof(TenantId));
  return key.starts_with(kPromiseKeyPrefix) || key.starts_with(kProposalKeyPrefix);
}

}  // namespace tierq
