# Tests of the known issues

The independent checks of 0.5.0 found outages and wrong reports that are still open. Each cause has a test that asserts the
promise and is expected to fail, so that its fix only has to remove the mark. The README lists them.

| Where | Mark | Runs |
|---|---|---|
| Suites named `KnownIssue*`, on virtual time | `EXPECT_NONFATAL_FAILURE`, with a part of the failure's text | In CI, about a second each at most |
| `tests/independent/known_issues`, on real processes | `expect_failure`; a failed set-up is an error | `make test-known-issues`, as root |

Each was seen to fail with its bug's error or figure. Those of slot moves, salvage, collection, the hung source, the
interrupted completion, the lost setting and conditional writes were also run without their trigger, and then passed.
Those on the fixture `KnownIssueTest` fail with each of the simulator's seeds 1 to 9.

## What the simulator needed, or did not show
- GETs did not fail beside a simulated disk whose reads hang, at miss rates of 50% and 100%. I did not trace why;
  that disk also suspends lookups. The test uses a block device that hangs.
- Conditional writers on 100 gateways all got definite answers with syncs of up to 100 ms. With 200-400 ms, my first test
  failed with only one of nine seeds. Writers that arrive over a second, on four keys, fail with all of 14.
- A dead node went out on time while the leader changed every 6 s. It stays down if each term ends after 300 ms.
- `tenant show` blamed the limit only for requests that must wait, like the parts of an upload. Others are refused before the
  queue is long enough.

## Small fixes that were not made
- A node that is down and draining could go out at once. But that lets a salvage begin, so a power loss during a large drain
  would give up members that still have their data.
- An earlier loss could go out during a mass failure. But each node that goes out shrinks that failure, so nodes that fail some
  seconds apart would all go out.
