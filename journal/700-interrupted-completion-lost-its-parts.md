# An interrupted completion lost its parts

**Found by** the independent checks of the S3 fixes, on real processes.

**How it showed.** A gateway died during a completion. If another write then replaced the key, or if the key was new and
`write_timeout` passed, the retry got `NoSuchUpload` and the parts were collected. Two concurrent completions of one upload
beside a PUT could both get it without a crash.

**Cause.** The object's key does not show whether the manifest came between its base and its present version. The upload was
closed in that case, because applying a manifest twice would undo a later write.

**Fix.** The store already decides each conditional write, and keeps a history for preempted writers. The upload's key now names
the rank of each attempt, and any gateway reads their outcome from that history, after a ballot that stops the attempts. An upload
without a successful attempt opens again. So does one whose attempt was decided, if all nine members say that they have
never stored it: they remember the last 65,536 conditional records that they have replaced.

The history expires, so a write that finds a manifest on its key also closes that upload. An upload that neither has closed opens again.

| Option | Why it lost |
|---|---|
| 200 whenever the outcome is unknown | Two exclusive creations could both succeed, and after `write_timeout` a new key would get 200 and stay missing. |
| Every reader of a manifest closes its upload first | It is exact without a history, but costs each GET and each listed entry a lookup. |
| Only the replacing writer closes it | A plain write does not see a manifest that applies between its claim and its commit. |

A completion without a precondition also counted any plain write above its base as a later one, even the late commit of a dead
gateway. It now compares that write with its own version.

**A wrong guess.** My first fix answered 200 for an attempt that was decided and then overtaken. The check's load script then found 6
violations in 1,489 uploads: a PUT or DELETE was acknowledged, the retry got 200, and the key never had the object. That is
linearizable if the dead gateway's request counts, but the client loses data without an error. The outage campaign, which I had not run before landing it, failed too.
Hence the question to the members.

**What remains.** If a member is down or has restarted, such an attempt counts as applied and replaced, so the retry gets
`NoSuchUpload`. The silent member may have served it to a reader. `KnownIssueCompletion` shows it.

A client's retry can apply a manifest again if all of these hold: its gateway died after the commit; nothing
finished the completion within `write_timeout` or 32 conditional writes of the key; and the write that replaced the manifest had not seen it, or has not closed
the upload yet. My first model had assumed less, and spin found the last case. `KnownIssueS3Completion.ARetryAfter*` shows one.

**Cost,** counted from the code. Replacing or deleting a multipart object makes one more priced lookup. A completion's last delete
is conditional. A node uses up to 1.5 MB more memory. A completion that an unreleased build has left in an upload's key does not decode.

**Tests.** Five of `ClusterCompletionTest` interrupt a completion every 100 us on the real protocol. They,
`CompletionTest.CompletesAnUploadAfterAnotherWriteOfItsKey`, `DelayedCompletionTest.OneOfTwo*` and `.FollowsAPut*` failed without the fix.
`spec/completion.pml` has three more planted bugs.
