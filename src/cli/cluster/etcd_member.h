#pragma once

#include "cli/cluster/cluster_layout.h"

namespace tierq {

// The config file of an etcd member. It matters only for a member without data whether it `is_replacement` or one of
// the founding members.
std::string format_etcd_config(const ClusterLayout& layout, ProcessId member, bool is_replacement);

bool has_etcd_data(const ClusterLayout& layout, ProcessId member);

// Renames the data of a stopped member within its data directory, so that the member starts empty.
Status set_etcd_data_aside(const ClusterLayout& layout, ProcessId member);

// Fails if there is no other member from which a replacement could get the data.
Status check_etcd_replaceable(const ClusterLayout& layout);

// Removes a stopped member from the etcd cluster and adds a new one with its address, because Raft does not allow a
// member to forget its log and votes. Needs etcdctl and a quorum of the other members. Blocks.
Status replace_etcd_member(const ClusterLayout& layout, ProcessId member);

// Tells the etcd cluster that the peer port of `member` will use TLS. Needs etcdctl and a quorum. Blocks. Idempotent.
Status announce_peer_tls(const ClusterLayout& layout, ProcessId member);

}  // namespace tierq
