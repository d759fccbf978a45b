# Subdirectories by job, and standard terms

## The problem
`node`, `s3` and `controller` had 79 to 102 files each, RocksDB lived in the runtime, and six private terms had to be learned before any of the protocol could be read.
"Claim" had four meanings and "quota" two.

## What was done
Two mechanical commits, by one script: the moves, and then the names. The script treats code, comments and manual pages differently, so that `tenure` becomes `membership_interval` in one and "membership interval" in the others.

| Before | Now |
|---|---|
| Tenure | Membership interval |
| Piece | Tail stripe |
| Earlier holder | Migration source |
| Review queue | Dirty-key queue |
| Store admission | Volume validation |
| Given up | Declared lost |
| Quota, of a rate | Limit share; `RateLimitClient` and its parts |
| Claim, of a version, a leadership or a prefetch | Version allocation, `acquire_leadership`, `take_prefetch` |

Earlier entries of this journal keep the old terms.

## Decisions
| Question | Choice |
|---|---|
| A library for each subdirectory? | No. The parts of a node call each other through `NodeState`, so they would be a cycle of libraries. A subdirectory without a `CMakeLists.txt` belongs to its parent's library. The runtime did split, into `loop`, `tls`, `tcp` and `real`. |
| Nine unapplied commits predated the move | The script ran on each commit and on its parent, and the difference became a commit in the new layout. None needed a merge by hand for the move. |
| `substitute` and `witness` | Kept. Both say what they are, and `substitute` is in the status. |

## What went wrong
A planted bug is a string in a `CMakeLists.txt`, and the first run rewrote it as prose. The rename of `Quota` also reached the public headers of `tierq::qos`, which an independent check noticed: the changelog has the step.

Not done: the field `claim` of a lookup still means a version allocation, and `feed`, `control_replicas` and `tenant_replica` still have three names.
