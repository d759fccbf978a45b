# An unknown outcome closed the upload

**Found by** the work on [700](700-interrupted-completion-lost-its-parts.md), which left it open.

**How it showed.** A gateway died just before the commit of a manifest, and a PUT replaced the key. With a member down, the repeated
completion got `NoSuchUpload`, although its object had never been visible.

**Cause.** The silent member might have served the manifest to a reader, so it counted as applied.

**Fix.** Such a reader [has closed the upload](900-completion-applied-twice-after-its-history.md). An open one is therefore completed again.

**Tests.** `ClusterCompletionTest.*WhileAMemberIsDown` and `ManifestVerifierTest.AnUploadWhose*`, which failed without the fix.
