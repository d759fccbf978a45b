# Unread replies to anonymous connections took gigabytes

**Found by** the independent check of 0.5.0's guards, by reading the code.

**How it showed.** 24 connections sent requests of an unknown type and read nothing. Each role grew by 1.2 GiB in 9 s.

**Cause.** The anonymous connections' budget counted only incomplete input. Output was bounded by 128 MiB per connection.

**Fix.** Unsent replies count towards the same 64 MiB. A small bound per connection would have closed a client that
pipelines requests with a wrong key before it could read why. The same load now adds 97-118 MiB, buffers' spare capacity included.

**Test.** `AnonymousBudgetTest.UnreadRepliesCountTowardsTheBudget`.
