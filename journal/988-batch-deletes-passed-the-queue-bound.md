# Batch deletes passed the queue bound

Found by an independent check of the clients. 1,200 throttled DeleteObjects queued 19,264 operations: each ran 16 deletes at a time, and no
full queue refuses those. A request now runs one at a time while its tenant has 16 operations queued. The same load queues 1,440.

Test: `GatewayResourceTest.BatchDeletesObeyTheQueueBound`.
