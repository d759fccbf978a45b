# 104. A design review of the request paths

One GET, one PUT and one repair were followed through the code. `docs/developers/architecture.md` lists their files. Each path goes
from the protocol through `gateway`, `protocol` and `node` to `store`. Calls go the other way only as completion callbacks
and as the membership table's two handlers.

| Finding | Change |
|---|---|
| `GroupMerger` both merged records and decided when merges run | `MergeQueue` decides. The sweeper needs only the merger. |
| `RecordWriter` both committed records and batched notices | `NoticeSender` batches them. |
| `NodeServices` both assembled a node and injected test faults | The faults are in `injected_faults.cpp`. |
| Every storage write reported its status to the disks | `MonitoredStorage` records a failure once. |
| The search for a node's slot in a group was written five times | `Group::find_slot`. The checker keeps its own, because it reads the run record's type. |
| Decoding a stripe was written twice, and admitting a metadata request three times | Methods of `Pipeline`. |
| The shard writer included the reader for one struct | `stripe_ref.h` |
| `Fetch` and `Placement`, beside `LookupRound`, `CommitRound` and the `placement` module | `ReadRound` and `WriteRound` |
| Three accessors had no caller | Deleted |
| The documented layout had the gateway and the baselines depend on rows below them | The table was wrong, not the code. |

`fault_campaign --count 24` printed the same 24 trace hashes before and after. The metadata change came after that comparison.

## Left as it is

- `duplicates` lists 40 pairs. One was logic, six lines of two tests, now in their fixture. The rest are tables, constants and
  `using` lines of the same shape.
- `ReadRound` and `WriteRound` look alike, but a read takes any six of many holders and a write needs distinct nodes for
  given shards. A common base would hold little but their fields.
- The claim log writes to the storage directly, so its failure marks the disks failed only at the node's next other write.
  Using the wrapper there would change behaviour.
- No option was removed: those of the released version have to keep working.
- `make_policy` is in `baseline/`, so the roles' configuration depends on the baselines even to select `tierq`.
- `qos/admission_queue.cpp` and `controller/controller.cpp` are a little over 300 lines, each with one class.
