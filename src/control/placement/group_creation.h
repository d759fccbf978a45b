#pragma once

#include "base/random.h"
#include "control/placement/map_editor.h"

namespace tierq {

// Divides the eligible nodes into cells and creates the groups, balanced to about one slot per disk. Requires a map
// without groups and with at least `kGroupSize` eligible nodes. A `scatter_width` of 0 makes one cell.
void create_groups(MapEditor& editor, std::uint32_t groups_per_disk, std::uint32_t scatter_width, Random& random);

// Returns the cell for a node that joins after the groups were created: the one with the fewest disks per slot.
std::uint16_t select_cell(const ClusterMap& map);

}  // namespace tierq
