# Coroutines over an injected runtime

## Problem

The roles have to run unchanged on sockets and in a deterministic simulator, and a simulated crash has to end a process
at any suspension point without a leak. The seam cannot be added later, so it was the first code.

## Options

None of these was measured against another. They were chosen by argument.

| Question | Options | Choice |
|---|---|---|
| Control flow | Callbacks and state machines; Asio's coroutines; a small task type | A task type of 100 lines. A quorum read with retries is one function. Asio's would tie the roles to an executor, and cancel by exception. |
| Cancellation | Tokens; destroying the frame | Destroying it. A `TaskScope` owns its tasks, and calls and timers unregister in their destructors. A crash is then `role.reset()`. |
| When a waiter resumes | Inside the notification; from the event loop | From the loop. Inline resumption would re-enter the admission queue from its own `finish_operation`. |
| Timeouts | One per call; one per operation | One per operation, since a request makes about ten calls. |
| Codec | Protobuf; msgpack; reflection with Boost.PFR | PFR. The struct is the schema, and there is no generated code. The price is no optional fields: a change needs a new protocol version. |
| Result type | Our own; `absl::StatusOr` | Abseil's. |

GCC 12 miscompiles coroutines, so the build requires Clang.

## How it turned out

The first run of the node and the gateway, in the simulator, passed 19 of 20 directed fault tests and 989 of 1,000
random seeds, at 0.3 s per seed. The same code then served 60,000 requests per second on real processes.

Two things were wrong.

- **Frames are large.** A lookup held nine replies twice, about 3 KB, beyond glibc's per-thread cache. `_int_malloc` and
  `memmove` were 23% of a gateway's samples. See [13](013-cpu-per-request.md).
- **The simulator hides every bug that needs CPU time or a slow round trip**, because events take no time and the
  default latency is 50 µs. See [14](014-overloaded-gateway.md).
