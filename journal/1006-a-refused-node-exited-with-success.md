# A refused node exited with code 0

**Found by** the independent check of 9c186ad's operator's tools, once, on real processes. It did not repeat.

**Symptom.** A node on an empty directory was refused, and exited with code 0 and no message, so `Restart=on-failure` would not start it again.

**Cause,** by reading. The process stops when the node has a fatal error, and then asks the node again for its exit code. This node also learned of
a rollback, and the restart that it requested replaced the incarnation that had the error.

**Fix.** The supervisor restarts no incarnation that has a fatal error.

**Test.** `NodeSupervisor.ARequestedRestartKeepsAFatalError`.
