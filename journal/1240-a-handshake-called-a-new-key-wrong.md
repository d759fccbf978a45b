# A native handshake called a new key wrong

**Found by** reading the code, during [the same fix for requests](1060-a-new-key-got-403.md).

**How it showed.** A client that encrypts with its tenant's new key connected to a gateway that was cut off, and read "the tenant's key is wrong".
A gateway that had just started, and had no tenant table yet, said so of every key. The call's code was already `kUnavailable`, as for any failed
connection; the text, the log and `Peer::get_authentication_error` were wrong.

**Cause.** The handshake's lookup could only return a secret or none.

**Fix.** The lookup fails while the table is not loaded or not confirmed, and the server then sends an error frame in place of its challenge.
By reading, a client of 0.5.0 closes the connection on that frame, and reports "no connection".

**Cost.** A key that is invalid gets the same error while the table is unconfirmed.

**Tests.** Both of `NewKeyHandshakeTest` failed without the fix.
