# 862. The manual against the promises

A review of 0.5.0's manual found that `docs/promises.md` had written the checkers' slack into the promises, and that four rewrites
(37f2e58, 57030fc, 2645b41, cca09c9) had dropped caveats without a fix.

The slack already had its own table. The page now also says that a price depends only on the operation and its size, that lack of CPU time excuses no
unanswered request, and that a tenant can connect whatever others send. `docs/tenants/rates.md` no longer says that the limit wins over the reservation outside a partition.

The dropped caveats, and the shortfalls that only a page of the manual named, are rows of the README's known issues. I did not reproduce them: a row is there
if I found no change that fixes its cause. I left out those that describe the token pools and windows of the scheduler before the sequencer.
