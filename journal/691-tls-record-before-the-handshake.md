# Nine bytes hung a server that accepts TLS

## How it showed
`Fuzz.frames` timed out in one of three CI runs. Its seed is fixed, but its runs are not identical. With `-timeout=15`, 9 of 12 runs
saved one input: a TLS record of application data, 4 bytes long, before any handshake. It needs no credential. The loop is as in 0.5.0.

## Wrong guesses
- The new limits on anonymous connections in `rpc::Server`, because they were the last change near the target. The stack showed otherwise.
- After the fix, 10 of 24 runs crashed. All were `EINTR` in the target's own `connect`, from the alarm of `-timeout=5`.

## Cause
`TlsStream::decrypt` read while `SSL_pending` was positive. OpenSSL counted that record's bytes, but `SSL_read_ex` asked for more
input, and so the loop never ended. It ran on the event loop's thread.

## Fix
The loop ends when OpenSSL asks for input and there is none. No other code calls `SSL_pending`.

## Test
The input is a seed of `Fuzz.frames`, which times out on its seeds alone without the fix.
