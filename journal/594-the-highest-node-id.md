# The highest node id

The independent checks of 0.5.0's background work and operator's tools registered a node with the id 65535. Every listing then hung its thread, also
after the node's removal: two loops in `record_lister.cpp` counted to 65,536 in 16 bits. They now count in `std::size_t`. The other such loops are in the
benchmark, which numbers its nodes from 0.

The lister also took the length of the map's node array for the number of nodes, to size its requests. It now counts the ids in use. Loops over that
array still cost time in proportion to the highest id.

Test: `OtherMachineTest.ListingEndsWithTheHighestNodeId`, which does not end without the fix.
