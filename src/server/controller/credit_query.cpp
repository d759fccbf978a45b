#include "server/controller/credit_query.h"

#include <vector>

#include "control/client/map_client.h"
#include "net/rpc/call.h"
#include "scheduling/share/messages.h"

namespace tierq {

Task<> forward_credit_query(rpc::Client& client, const ClusterMap& map, control::GetTenantCredit request,
                            rpc::Responder<control::GetTenantCredit> responder) {
  rpc::CallSet<control::GetTenantCredit> calls(client);
  if (!map.groups.empty()) {
    const std::vector<GroupId> groups = share::select_claim_groups(map);
    for (const DiskId disk : map.groups[groups[share::get_shard_index(request.tenant, groups.size())]].disks) {
      if (map.nodes[disk.node].up)
        calls.start_call(0, client.get_peer(map.nodes[disk.node].address, get_server_name(disk.node)), request);
    }
  }
  const TimePoint deadline = client.get_runtime().now() + share::kRoundTimeout;
  control::GetTenantCredit::Reply reply;
  while (!reply.credit_units) {
    const auto outcome = co_await calls.wait_for_outcome(deadline);
    if (!outcome) break;
    if (outcome->result.ok()) reply = *outcome->result;
  }
  responder.send_reply(reply);
}

}  // namespace tierq
