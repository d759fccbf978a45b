#pragma once

#include <optional>

#include "cli/cluster/cluster_layout.h"
#include "cli/cluster/process.h"

// A pid file names a process, and the directory in which it was written by its device and inode. So it stays valid
// when the cluster's directory is renamed, but not in a copy.
namespace tierq {

Status write_pid_file(const ClusterLayout& layout, ProcessId id, const Process& process);

// Returns no value unless the process runs, and was started in this directory.
std::optional<Process> find_process(const ClusterLayout& layout, ProcessId id);

// Fails if a cluster in another directory may run with this directory's ports and secrets: a process of a copied pid
// file runs, or a controller's port has a listener although no controller or etcd member of this directory runs.
Status check_not_running_copy(const ClusterLayout& layout);

}  // namespace tierq
