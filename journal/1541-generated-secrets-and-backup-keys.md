# Generated secrets, and the key of a backup

## Secrets
Whoever takes a stopped process's port gets a MAC, and can test guesses of the secret offline. Without `admin_token_file`, every node could also administer.

| Option | Verdict |
|---|---|
| A password-authenticated key exchange | Not built. It needs a second handshake beside that of 0.6.0, and the nodes' stored tenant tables would still allow guessing. |
| Accept any 64 hexadecimal digits | It spares most operators a rotation, but the hash of a password passes too. |
| A prefix, 256 random bits and a checksum, from `tierq secret generate` | Chosen. The checksum also names a truncated or quoted copy, which used to look like a wrong secret. |

A config file cannot be refused when it is read, because a cluster of 0.6.0 must roll forward with its chosen secret. So a process with one
reports it each second. That blocks the finalization, and a finalized cluster's reply makes the process exit. A new cluster's controller refuses its nodes instead of exiting,
because the same empty state follows the loss of an unfinalized cluster's etcd, which must stay recoverable.
The cost is one rotation. The handshake still reveals the MAC; it is of no use against 256 random bits.

## Backups
| Key | Loss of etcd and all controllers | Rotation of the secrets |
|---|---|---|
| Stored in etcd | Lost | Survives |
| The cluster secret or admin token | Survives | Lost with the old secret. A backup is needed most when the nodes' copies are unreadable for that reason. |
| A key of its own, used only by the command (chosen) | Survives | Survives |

The cost: a script that calls `tierq backup` on separate machines fails until it gets `--key-file`. Creating a key silently would have left it on the machine whose loss the backup is for.

## Rates below 1
`reservation = 0.3` reserved 0.3 units/s. Reading it as 30% would change the meaning of existing files, so it is refused, with both spellings in the message. Limits and loads follow the same rule.
