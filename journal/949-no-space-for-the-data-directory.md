# A node exited if its volume had no space for the data directory

An independent check of the core started a node with `--empty-disk` on a volume without a free block. It exited, although every other start on a full volume waits.

Only RocksDB's errors were classified as a lack of space. The `ENOSPC` of the directory's creation now is too.

Test: `test_a_new_node_waits_for_the_space_to_create_its_directory` fails without the fix.
