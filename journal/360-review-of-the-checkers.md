# Review of the checkers

The checkers of entry 261 were read against the promises, sentence by sentence, by someone who had not written them. Each
correction has a test on a hand-built record. How many random seeds they change was not measured; seeds 1-5 broke nothing after
them (simulator).

## Corrected

| Promise | Was | Is |
|---|---|---|
| `reservation` | Any attempt that touched an outage was excused until its retry, even if the gateway refused it 6 s after the outage. | Only a missing reply, or one inside the excuse, extends it to the retry. |
| `reservation` | A key of several stripes has no known group, and only lost nodes counted toward its excuse. | Failed disks count too. This is the one correction that loosens. |
| `overload` | Lost capacity lowered the expected goodput in proportion, also for tenants that used half of the disks. | Only as far as they used it. |
| `overload` | `held` after any pause: one of 300 ms, or one that never ended. | It takes a measured recovery from a pause of 5 s. |
| `weight` | `held` with one saturating tenant, on busy disks alone. | It takes a comparison of two tenants. |
| `limit` | A successful upload counted only the stripes that its gateway reported, at any time that it reported. | An unreported stripe counts at the reply, and none counts before the request was sent. |
| `saved` | One successful large object, in unknown groups, proved availability with two members down. | Such requests are left out. |
| `repair_floor` | Took 6 and 9 from the product's header. | Has its own. |

The generator never set `clients`, `controllers`, `sign_payloads`, `max_attempts` or a gateway as the target of lost feedback. Now
15% of the seeds may. They draw from a second stream, because a draw from the first would have changed every seed's scenario.

## Choices where the promise has no number

All five stand.

- **10% of excused work, and 95% of the limit, end a tenant's part in `weight`.** Excused work above the tolerance could explain any
  error. A token bucket that binds leaves a closed loop slightly under its limit, so 100% would judge bound tenants by weight.
- **Proportion within 10%, order within 3% of capacity.** Both are figures that the promises have elsewhere, and each tenant is
  still owed its exact fitting part.
- **A lowered limit applies after 1 s.** Zero cannot be met by any system whose gateways do not wait for a controller.
- **A pause excuses `answered` only in the last 2 s.** That is the promises' only recovery time.
- **The gateway reports the stripe times of an S3 upload.** A client cannot see them. The trust is now bounded as above.

## Slack that remains

- A tenant that reaches its limit leaves `weight`, as the promise says, even if its weight did not entitle it to get there.
- Availability with two members down fails only if every read or every write fails, over all such groups. A tally by group would
  need to excuse slow disks and links, and was not tried.
- A request of several stripes is excused while any three nodes or disks are down, because its pieces' groups are not recorded.
- Repair after corruption, and corrupt shards at the end, are not checked: pending repair comes from the map. A disk's share is
  judged only after 1 s of waiting in a window.
- `overload` does not ask whether clients retried at once.
- Any `degraded` for lack of CPU time is a violation, since there is no control run. The generator therefore leaves out `[cpu]`.
- The campaign prints a refused tenant set, but does not check that the refusal was necessary.
