# A plus in the copy source named another object

**Found by** the second independent check of 0.5.0's clients, on real processes.

**How it showed.** `s5cmd mv` of "a b" stored the content of "a+b", and deleted "a b".

**Cause and fix.** `x-amz-copy-source` was decoded like a path, but that client encodes a space as `+`. It is now decoded like a
query. A client has to send a literal plus as `%2B`.

**Test.** `ClientExpectationTest.APlusInTheCopySourceIsASpace`, which failed without the fix.
