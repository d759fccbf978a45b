# Commands lost their output silently, and crashes left no stack (operations-15)

**Found by** the independent check of the operator's tools. With its output on a full file system, `tenant add` exited with 0 without the keys, and `tenant apply --json` aborted.
The check of S3 also saw a gateway refuse connections once, and had no way to tell why.

## Cause
Short output stays in the buffer of `stdout` until the exit, where nothing checked the flush. Long output makes `fmt::print` throw inside a task, and a task terminates on any exception.

## Fix
The program flushes before it exits, and fails if the stream has an error. Its terminate handler makes the same check first, so that none of the many calls of `fmt::print` needs one.
Abseil's failure handler writes the stack of every crash, abort and uncaught exception to stderr, which is the log of a role. It also claims SIGTERM, which is reset.
Its own unwinder gave one frame in the test, because it follows frame pointers and the C library has none. It now uses `backtrace`.

The gateway's exit has not been reproduced.

## Tests
`CliTest.FailsIfItsOutputCannotBeWritten` and `CliTest.ACrashWritesItsStack`.
