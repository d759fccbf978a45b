# A conditional write does not learn its outcome

**Found by** the fault campaign on fresh seeds: `fault_campaign --part availability --first-seed 310024`.

**Symptom.** A conditional write fails as unavailable after 0.58 s, within the faults under which every request must succeed. The error
says that the key changed again before the write learned its outcome.

**Open.** I suspected the change of the merges in 1040, but the trace is identical without it. No fix was tried.
