# Groups waited for volumes that waited for them

Journal 604 left this open. After a stop of all nodes, four old volumes were put back, and two had to wait for a repair. Five restarted members catch up only when the
silent ones are lost, so their groups answered nothing until `out_timeout`.

A node that waits has said that its current storage is away. It now goes out after 5 s, but only if one of its groups has at least seven members up and no majority that votes.
Marking every waiting node out lost in journal 604, because it moves slots for a wait of seconds.

Cost: such a group still does not answer for the 10 s that restarted members give any silent one.

Test: `StoreAdmissionTest.OlderObjectsAreReadableWhileVolumesWaitAfterAFullStop` fails without the fix.
