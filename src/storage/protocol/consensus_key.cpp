#include "storage/protocol/consensus_key.h"

#include "storage/store/key_kind.h"

namespace tierq {
namespace {

// Whether `client_key` ends like `BUCKET/TIME/KIND`, with no slash in `BUCKET`.
bool has_configuration_syntax(std::string_view client_key) {
  const std::size_t slash_index = client_key.find('/');
  if (slash_index == std::string_view::npos) return false;
  const std::size_t time_end = client_key.find_first_not_of("0123456789", slash_index + 1);
  return time_end == client_key.size() - 2 && time_end > slash_index + 1 && client_key[time_end] == '/';
}

}  // namespace

bool is_consensus_record(std::string_view key, const Record& record) {
  if (record.exists || record.position || get_key_kind(key) != KeyKind::kConfigurationOrConsensus) return false;
  key.remove_prefix(sizeof(TenantId));
  if (!key.starts_with(kPromiseKeyPrefix) && !key.starts_with(kProposalKeyPrefix)) return false;
  return !record.metadata.empty() || !has_configuration_syntax(key);
}

}  // namespace tierq
