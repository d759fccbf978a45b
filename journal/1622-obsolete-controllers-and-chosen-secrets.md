# A controller of 0.5.0, and chosen secrets, before the finalization

## A controller of 0.5.0
It needs only etcd to lead, and nothing refused it ([1540](1540-finalizing-an-upgrade.md)).

| Option | Verdict |
|---|---|
| Store something that 0.6.0 reads and 0.5.0 does not | I found nothing in the differences of their logs. 0.6.0 kept every value readable, and its reader is the stricter one. |
| Followers replace a leader whose head has no checksum (chosen) | Replaced within 300 ms in the simulator, against a stand-in for 0.5.0. No real program of 0.5.0 was run. |

The rule needs an older checksum in etcd. So a new controller that is started by mistake in a cluster of 0.5.0 does not take over and refuse all its nodes.
While no controller of this release runs, one of 0.5.0 still leads (`KnownIssueObsoleteLeader.*`).

## Chosen secrets
A process beside 0.6.0 must use its handshake, which shows a MAC under the secret. Any peer can claim to be 0.6.0, so a second, password-authenticated handshake would not help.
Refusing a chosen secret at the start would work, but would make every operator rotate the secrets under 0.6.0 first. Neither was built.
`KnownIssueChosenSecret.*` shows that such a cluster serves; it does not guess a secret.
