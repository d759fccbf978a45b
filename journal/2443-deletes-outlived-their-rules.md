# Deletes outlived their lifecycle rules (J8)

**Found by** the review of expiry in 0.7.0, which only documented it: up to 16 deletes followed rules whose replacement had been acknowledged.

## Cause
A pass checked the rules, and then deleted. The rules and an object are in different groups, so nothing ordered the two. The wait for admission, or any pause, lay between them.

## Options
| Option | Verdict |
|---|---|
| The change waits for a lease, as that of an ACL does | A pause after the last check still deletes, and a deleted object cannot pass for a delayed response. |
| Store the batch in the rules' own record | It does not fit beside 14 KiB of rules. The change would also have to win a conditional write against a running pass, whereas a plain write stops the pass at once. |
| The change rewrites the objects of the batch, so that they survive | It would copy up to 16 objects of 5 GiB. |
| **The pass stores each batch in a key of its own, and the change finishes it** | The deletes are decided while the rules hold, and end before the response. |

The pass creates that key before it checks the rules, because a conditional write on a missing key cannot be stopped by deleting the key.

My first version also finished the aborts of uploads. `InterruptedAbortTest.ALifecycleAbortDiscardsNoLaterPart` failed: the change must succeed although that abort keeps failing, and the upload must then go on.
An upload's key is small, so the change stops an abort instead, by removing its [mark](2005-an-unanswered-abort-discarded-a-later-part.md).

I suspected that the new key would stop expiry in a group whose members are too full for new records, and kept the key for as long as the rules. The test passed without that change, so I dropped it (`FullGroupTest.ChangedRulesExpire*`).

## Cost
Each batch takes one small conditional write, which the tenant pays for, and saves 15 lookups of the rules. The next batch waits for its slowest delete.
A change of the rules takes one more lookup, and during a pass the remaining deletes. If one of those fails, the request gets 503, although the new rules are stored.

## What remains
A gateway of 0.7.0 neither stores nor finishes a batch. If both a pass and a change are interrupted, the next change or pass finishes that batch. The steps have no model in `spec/`.

## Tests
On real processes, I paused a gateway during a pass eight times, and deleted the rules through another. Before the fix, 16 further objects went in four of the rounds, and after it none.
`LifecycleRaceTest.NothingExpiresAfterTheResponseToAChangeOfTheRules` pauses the pass in each step. `LifecycleTest.APassStopsWhenItsRulesAreDeleted` allowed 16 further deletes, and now allows none.
