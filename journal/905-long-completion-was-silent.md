# A long completion was silent

**Found by** an independent check, by reading the code, for an object of over 55 GB after two node losses. I reproduced it on the store in memory, with
a restoration of 5 minutes.

**How it showed.** The client received nothing for that time, so it would time out, and its retry would count the parts again.

**Cause.** Only copies and DeleteObjects [sent whitespace](794-long-operations-were-silent.md).

**Fix.** That of [983](983-silent-completions.md) covers the restoration too, also in a repeated completion.

**Test.** `DelayedCompletionTest.SendsWhitespace*`, which failed without the fix.
