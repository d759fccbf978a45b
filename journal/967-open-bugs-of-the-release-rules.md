# Open bugs of the release rules

The regressions of [767](767-campaign-after-the-release-rules.md), traced in the simulator.

**Seed 12.** Reserved releases go on for the 2 s in which all nodes are paused. Every disk then has a queue of 1.8 s, which drains by only
0.07 s a second beside repair, and writes with a timeout of 3 s expire in it. I stopped a tenant's reserved releases while the window was
overfull and it had three latency allowances of its rate in flight. The seed's margin rose from -0.38 to -0.04, but on seeds 1-400 that
build mended 6 promises and broke 9, so the rule was not kept.

**Seed 286.** A disk fails while the nodes are paused. Afterwards repair and a reserved burst go first, and spare writes that were served in
part expire. Without the failure the seed holds. Capping repair at its floor raises the goodput only from 75% to 79%.

**Bronze while new disks fill.** Under the published order, a saturating bronze tenant would stop the rebalancing, and with it the end of the
shortage. [762](762-empty-disks-counted-as-capacity.md) stays as it is.

**A limit near the reservation** is still the most frequent cause in the campaign. I capped the margins of 3% and 1.5% by what the allowance
leaves after two requests. Of 24 such seeds, 23 still broke `reservation`.

**Seed 338** kept its limit on this code, as did its scenario with 40 other seeds.

The README's other cases now have the tests `KnownIssueMargin.*`.

## The campaign

On seeds 1-400, 108 broke a promise before the fixes of 960 to 966, and 111 with them and the storage and gateway fixes of the same day.
Six promises were mended and seven broke, four of those by under 1.5%. `limit` went from 1 seed to 0 through the corrected checker of
[961](961-raised-and-lowered-limits.md), and `reservation` from 67 to 70. Seed 397 now breaks `saved`.
