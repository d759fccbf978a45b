# A PUT was ordered and admitted before its trailer

**Found by** three independent checks of 0.5.0 (the register, the S3 clients and the guards), on real processes.

**How it showed.** An `aws-chunked` PUT of one stripe whose trailer came late got 200, but did not replace a write that had been
acknowledged meanwhile. 200 such PUTs that stalled held their admissions, and another gateway served nothing for 10 s.

**Cause.** The write took its version and its admission after the last byte of data, and then waited for the client.

**Fix.** The read that reaches the end of the payload also reads the final chunk and the trailer. Rewriting a superseded stripe,
as for large objects, would have kept the admission.

**Cost.** None.

**Test.** `WriteRaceTest.ThePutWhoseTrailerEndsAfterAnotherWriteWins`, which failed without the fix.
