# The status was healthy although only the leader reached some nodes

**Found by** the independent check of [750](750-nodes-that-nobody-could-reach.md), with firewall rules.

**How it showed.** With the ports of four nodes open to the controllers alone, 41 of 48 PUTs failed. With all ports closed, every request did.
`status --check` succeeded both times.

**Cause.** The status showed only the leader's verdicts. It has none if its own call succeeds, or if no other node answers it either.

**Fix.** Those cases still mark no node as down, but the status names each node that other processes have kept reporting.

**Tests.** `UnreachableNodeTest.StatusNames*` fail without the fix.
