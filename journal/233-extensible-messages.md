# Messages that can grow

## Problem
The codec is positional, so one added field made two builds unable to talk, and every release needed a full stop. The same
structs are stored, and those bytes must not change.

## Options
CPU time to encode and decode once, in ns, and size in bytes; three runs of a microbenchmark on a busy machine:

| Codec | Lookup | Its reply, with nine locations |
|---|---|---|
| The stored codec, which cannot grow | 43-48; 67 | 98-140; 162 |
| The same with the length of each nested struct (chosen) | 49-59; 68 | 140-169; 184 |
| Protocol Buffers 3.21, lite, on an arena | 281-298; 55 | 1,634-1,687; 195 |

The figure for Protocol Buffers omits converting the decoded message back to the struct. A read makes five to nine
lookups, so it would add 9-16 us to each. It would also need a second declaration of every message and a conversion for
each stored struct, and it copies payloads. It would allow removing and reordering fields, which the chosen codec does not.
The comparison is in commit fcbcd60, "Compare the message codec with Protocol Buffers".

A count of fields instead of a length fails, because a reader cannot skip a field whose type it does not know. A length
takes one byte up to 254. The writer reserves one and moves the struct if it needs five. The body itself has the frame's
length, so a payload is never moved.

An unknown message type or enum value used to close the connection, with all its other calls. It now fails that call as
unimplemented, so a new sender can fall back.

## The test
A second full build would take 25 CPU-minutes. `tierq_next` compiles only the sources that name `ReadRecord`, against a
header with a field added to it and to its reply. The test replaces 16 real processes one at a time, under S3 clients that
never retry.

## What it does not cover
Map and tenant deltas travel in their stored encoding, inside messages. Changing those structs is a change of the stored
format, and needs a release that reads the new form before one writes it.
