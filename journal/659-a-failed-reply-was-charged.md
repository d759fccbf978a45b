# A reply that the limit failed was charged

Found by running seed 13 of `qos_campaign` with different network jitter. In 3 of 8 runs, a tenant whose limit is 1.2 times its
reservation fell 1.8% short.

Its first burst had filled the quota, so a finished write waited for room and failed at its deadline. The write had left the
window as completed when it began to wait, so the sequencer counted it toward the reservation and held back the next one.

It is now refunded like any other failure, within the same bound on refunds.

The write still fails, because releases do not consult the quota. That case remains among the known failures of
[scheduling.md](../docs/developers/scheduling.md).

Test: `AdmissionQueueTest.AReplyThatTheLimitFailsIsRefunded`.
