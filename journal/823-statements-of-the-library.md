# The library broke three statements of its headers

## How it showed
The independent check of 0.5.0's interfaces tested the headers' statements one by one. The store itself sets no ceiling for a tier
and no limit tag on background work, so only other users of the library met the first and the third.

| Statement | Result | Cause | Fix |
|---|---|---|---|
| A class stays below its ceiling | Bronze took 94% under a ceiling of 10% | The rules for aged and urgent requests came before the check | Neither selects a spare request of a tier at its ceiling |
| The backlog is an upper estimate | 0 ms for scrub behind 120 ms of repair | It counted only the request's own background class | It counts all three |
| No request is served before its limit tag | A tag of 30 s was served after 10 s, and a background request at once | A clamp, and no check | The clamp moved to the gateway that computes the tag, and background requests wait in a heap |

The suggested fix for the third was to state both exceptions in the header, which only weakens it.

## Test
`DiskContractTest` has one test for each, which fails without its fix. `DiskSchedulerProperty.ServesEveryRequestOnce*` no longer
exempts background requests.
