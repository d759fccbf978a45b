# Counting a multipart object in its manifest

All results are from the simulator. The design was built in commit e4d0c4cf, and reverted.

## The problem
The parts of an overwritten object count against the quota while the group of their collection entry is unavailable. [Entry 1780](1780-the-ledger-without-a-leader.md) judged one design exact, on paper:
the manifest counts the object's size, and another key subtracts the same bytes from the parts. Whatever replaces the manifest then frees the quota in its own commit.

## What was built
The manifest's metadata starts with its size, which the nodes count. The subtraction is in the upload's collection entry, not in the upload's key as 1780 proposed. The entry is a live record with a negative size already,
whereas the completion protocol needs a closed upload's key to be a tombstone. Either way it is a second register. An object whose entry was unavailable at its completion kept the old rule, as did existing objects, so nothing had to migrate.

## Results
An object of 1,000 bytes. The figures are the bytes that count three minutes into the outage.

| Case | Correct | Today | Manifest first | Subtraction first |
|---|---|---|---|---|
| It is overwritten while the entry's group is unavailable | 0 | 1,000 | **0** | Not run |
| The entry's group fails just after the manifest's commit | 1,000 | 1,000 | 2,000 | 1,000 |
| The group of the upload's key fails at that moment | 1,000 | 1,000 | 2,000 | 1,000 |
| The manifest's commit fails, and so does the entry's group | 1,000 | No subtraction is made | No subtraction is made | 0 |

So the expected failure passes, but the design is not exact. The size has to move from one register to another, and an outage can begin between the two commits.
One order then counts the object twice, and the other not at all, which lets the tenant pass its quota. That holds whichever key subtracts.

We also expected 507s without any fault, because the ledger samples the two groups at different times. That guess was wrong, or the window is small: 0 of 40 completions at two thirds of a quota were followed by one, with a write every 100 ms.

## Why it was reverted
With the manifest first, the trigger is much rarer than today's: the outage must begin within a completion. But the issue would stay open, also for aborts and older objects, and a tenant that has deleted nothing could meet it.
Today's mistakes can only count too much. With a permanent subtraction, any write that drops the manifest's prefix, such as a copy onto itself, would make the object free for good. Every multipart object would also keep an entry, which the nodes offer to the collectors again and again.
The attempt handled neither. `CompletionOutageTest` stays, to guard the second and third rows.

## Not tried
Neither of these is exact, but both narrow the trigger without a permanent subtraction.

| Design | What would remain |
|---|---|
| Put the entry in the object's group. CRC32C is linear, so four bytes at the end of the entry's key can give it the object's hash, also across splits. | The group fails in the half second after the write. |
| After an overwrite, put the credit in the tombstone of the upload's key. The collector seals that tombstone before it raises the entry. | The group of the upload's key is unavailable. |
