# A copy with the date of its source fails (J12)

`aws s3 sync` between buckets keeps a copy that it made during a slow PUT, because that PUT is listed with its start ([2500](2500-one-date-cannot-serve-syncs-and-validators.md)).
The independent check ([2663](2663-the-check-of-the-proofs.md)) proposed to list a server-side copy with the later of its source's date and one second after its predecessor's.

## The attempt (f4441fa0, reverted)
It changed only the listed date of CopyObject, and left `Last-Modified` and lifecycle rules alone.

It causes the same wrong answer without any race. A tenant restores `key` from an older `backup` of the same size. The copy is listed a second after its predecessor, and so before a mirror that was uploaded since.
No sync then replaces the mirror. `ReadConditionTest.ACopyOfAnOldObjectIsNewer*` is new and shows that, and `.ACopyDoesNotInherit*` fails too. A script that prunes backups by their listed date would also delete new copies.

Nor did `KnownIssueObjectDate.*` pass. Its slow PUT starts right after the first one, so the copy with that first date is not older in a listing. A PUT that overtakes the slow one would have the same effect.

## Other options
| Option | Why not |
|---|---|
| Use the early date only while the source has a write in progress | The source's members see no claim of a single stripe before its body has arrived, and none of an open multipart upload. |
| List the slow PUT later if its predecessor was copied meanwhile | Every copy would write to its source, and a sync from files would miss a change during that PUT. |

J12 stays open.
