# A listing orders the parts that it shows

**Problem.** [1323](1323-a-part-and-a-completion-both-succeed.md) left this open: ListParts, or an `InvalidPart`, showed a part's new content, and a completion that had
listed earlier then succeeded with the old one. The part's request had stopped before it wrote the upload's key.

**Fix.** The reader takes that step for the writer, with the same code, as a read of a record finishes an interrupted commit. Watched parts keep listings from starving a completion.
In uploads that are created in storage format 4, only the pointer publishes an attempt. Before, two overlapping first attempts could be listed as A, B and then A again.

| Option, judged on paper | Why it lost |
|---|---|
| Order only the parts with several listed attempts | A listing is not atomic, and can miss the earlier attempt. |
| Mark a pointer once it is ordered | A second write for every repeated part, and an attempt that overlaps the first one does not know that it needs it. |

**Cost.** ListParts makes a conditional write, free of charge, and needs 7 members of the upload's group instead of 5. On 11 real nodes and a busy machine, its median for one part rose from 4 ms
(two runs) to 13-15 ms (six runs). A concurrent completion lists once more.

**Tests.** `ReplacedPartTest.IsNotListed*`, `.RefusesAll*` and `.Overlapping*`, and `RepeatedPartTest.Listings*`. In `spec/completion.pml` the listing continues the part's process.
As a process of its own it exceeded 4 GB at 44 million states, without a violation until then.
