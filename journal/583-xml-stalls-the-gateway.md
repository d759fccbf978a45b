# Malformed XML stalled a gateway for every tenant

**Found by** the independent check of 0.5.0's guards, by reading the code.

**How it showed.** A tenant with a limit of 1 unit/s sent bodies of 466,000 elements on 32 connections. A gold tenant's p99 rose to 5-14 s.

**Cause.** Parsing took about 0.2 s per body, without a turn of the CPU scheduler and before any admission.

**Fix.** A body with over 200,000 tags is refused before it is parsed, and an element may have 20,000 children. The largest
completion needs 160,000 and 10,000. Parsing takes a turn in proportion to the body's size. In the same run, on a machine
with more work than cores, gold completed all its reads, with a p99 of 123 ms against 7 alone. One document still holds the
loop while it is parsed, so `isolation` is not shown beside such a tenant.

**Test.** `RequestGuardTest.XmlWithTooManyTagsIsRefusedUnparsed`.
