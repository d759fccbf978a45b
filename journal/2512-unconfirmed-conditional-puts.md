# A returning node erased an unconfirmed conditional PUT (L1)

**Found by** [2448](2448-unconfirmed-writes-on-returning-nodes.md), which left out every conditional PUT because it may be a manifest.

## Fix
An S3 object without parts depends on no other key, and its proposal was decided before any member stored it. So the handover treats it like a plain PUT. It costs nothing more.

**Test.** `FormerConditionalHolderTest.*/0` fails without the fix, and `/1` guards the manifest. `spec/handover.pml` still models only confirmed records.

## What remains of L1
In each case, the node has the same volume and gets the same messages as after an interrupted write on two members, followed by a restart of the others.

| The unconfirmed record | Why it is not handed over |
|---|---|
| Has expired, which includes most returns after a recovery or five joins | The interrupted write's shards must have been collected by then, and the record would replace a readable object. ec7b9c1c built it, and did that (2448). |
| Is a manifest or another step of the S3 layer | An abort may have followed the interrupted write, and have collected its parts. |
| Has several stripes | At most two members lack the confirmation of an acknowledged write, and a stripe needs six shards. The record alone would make the key unreadable. The volumes that can restore it have the confirmed record. |
