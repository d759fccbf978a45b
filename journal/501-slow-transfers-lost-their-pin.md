# Slow transfers of a replaced version lost their pieces

## How it showed
The independent checks of 0.5.0's lifecycle, clients and storage, on real processes. A steady GET at 10 KiB/s of a key that
was overwritten closed after 6 of 24 MiB. A slow PUT that another overlapped got 503 after its whole body.

## Cause
The pin on the head's shards, which keeps the pieces, was renewed only when a stripe began. One stripe could take longer
than `collection_delay`.

## Fix
A timer renews the pin each second while the reader exists, or until the writer's commit begins. Renewing it whenever the
client makes progress lost: socket buffers hide that progress, and both protocols would need the calls.

My first version kept pinning after a commit, which `LosersOfRacesAreCollectedLongBeforeTheirWritesExpire` caught.

## Cost
A stalled client keeps a replaced version until `client_timeout`, or its native stream's deadline, instead of `collection_delay`.

## Tests
`AReplacedVersionStaysBetweenSlowReadsUntilItsReaderIsDestroyed` and `ASupersededWriteStaysReadableBetweenSlowStripes` fail on
0.5.0. `AReplacedVersionStaysWhileItIsReadAndIsThenCollected` and `SlowReadSurvivesAnOverwrite` expected the collection under
an idle reader, which is this bug. They now pause the gateway to end the pin, and keep every assertion.
