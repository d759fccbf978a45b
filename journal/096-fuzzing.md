# Fuzzing without a third build

## Problem
libFuzzer needs coverage instrumentation. In the whole sanitizer build it would slow every test, and a build of its own
would compile most of the project a third time in CI. Neither was measured.

## Decision
The fuzzer compiles its own instrumented copy of the parsers' files, and links the rest from the sanitizer build. Seeds come
from the encoders at start-up, so they follow changes of format. The harness supplies what a fuzzer cannot guess: S3
signatures, native proofs and stream ids. Without that, every input would stop at authentication.

## Results
No target found a defect. Executions, with AddressSanitizer and UndefinedBehaviorSanitizer on a busy machine:

| Target | Seconds | Inputs |
|---|---|---|
| `tenant_file`, `stored_formats` | 400 each | 1.3 and 1.1 million |
| `native_protocol`, `scenario_file` | 400 each | 899,000 and 850,000 |
| `admin_protocol`, `s3_request` | 400 each | 201,000 and 171,000 |
| `units`, `codec`, `signatures` | 30 each | 502,000, 245,000 and 233,000 |
| `frames` | 11 | 10,000 |

These runs are short, and no planted bug has shown how sensitive they are. One mistake: libFuzzer raises its length limit
slowly, and after 400 s `s3_request` was still at 307 bytes. The script now passes `-len_control=0`, and only CI's short
runs have used that.

Not fuzzed: the handlers of requests that need the cluster secret, the replies of etcd, and a store's files on disk.
