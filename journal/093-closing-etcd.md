# Closing a local cluster's etcd to other users

## Problem
`cluster up` kept its secrets in owner-only files, and then stored every tenant's keys in an etcd that answered anyone on
127.0.0.1. Separately, the admin token was the cluster secret, so every node could change tenants.

## Options for etcd
Only the last was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Encrypt the values with the cluster secret | Hides the keys, but anyone can still delete the log or replay an old head. |
| etcd's users and passwords | Covers the client port only. The peer port takes Raft messages and serves the log without them. It is also open until the first `auth enable`. |
| Unix sockets in the owner-only directory | A socket's path has at most 107 bytes, and the directory is the user's choice. It gives deployments nothing. |
| Client certificates on both ports | Chosen. The same client code serves deployments. One self-signed certificate is the authority, the server's and the client's, and is valid from 1970 to 9999 so that no clock can break it. |

## The upgrade
etcd stores its members' peer URLs, so an existing directory cannot simply start with `https`. `--force-new-cluster` on
one member could drop entries that only the other two have, and a snapshot restore replaces three data directories, which
needs its own crash recovery. `cluster up` instead converts one member at a time: `member update`, kill, record
`peer_tls`, start. Each step can be repeated. With directories written by the 0.1.0 program, that `up` took 3.1 s for
three members and 2.5 s for one, against 1.3 s for a later one (real processes, one run each, busy machine). Objects and
keys were intact, and `curl` got no answer from either port, with or without TLS.

## The admin token
A hello still carries one secret, and the server maps it to a mask of rights. The token cannot join the cluster, and the
secret cannot administer. The separation is not confidentiality: gateways need the tenants' keys, so the secret still
reads them. Requiring `admin_token_file` would have stopped every 0.1.0 controller, so its absence is a warning.

A wrong token used to close the connection, and the command reported "no leading controller" after 10 s. It now gets
an error at once.

## Anonymous connections
Any peer could hold any number of connections for ever, each with a partial frame of 16 MiB. Refusing new connections
past a count would let idle ones lock the cluster's own processes out, so the oldest anonymous one is closed instead.
The count is 4,096 because 1,000 nodes connect to a new leader at once, and with TLS each stays anonymous for a round
trip. That is affordable because their frames are limited to 64 KiB. A gateway's native port keeps 16 MiB after the
hello, since a tenant's first proof may arrive with a stripe.
