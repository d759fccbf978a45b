# Choosing shards with the record lookup

## Problem

A stripe read is as slow as the slowest of its six disks, and reading the six least loaded of nine needs their load. A
probe round costs nine messages.

## Choice

A read has to ask five members for the record anyway, and needs the record for its price. So the lookup is the probe:
each reply quotes the member's disk wait, and a striped object asks nine instead of five. The probe costs four messages
and no round trip. A small object gets the best of its four copies for nothing.

The gateway does not know the size before the lookup. It keeps one bit per key hash, and asks nine when in doubt.

[Journal 18](018-probe-reject-or-tie.md) compares it with a fast reject and with tied requests.

## Routing around failures

A node that has been silent for 40 ms, with a ping unanswered, is skipped. A lookup needs no particular member, and only
members that answered it are preferred for shards, so a paused node delays only the reads already sent to it. A read that
takes three times its quote is hedged, within 2% of all I/O. In the headline run 0.1% of disk time was redundant.

## What failed

The lookup widened from five members to nine after a fixed 3 ms, and kept that timer after widening for another reason.
With a round trip above 3 ms, a key whose size hint was stale then failed on every attempt: 62 of 150 such reads on
separate machines with 10 ms of delay. No simulator test had a slow network and a stale hint together. The timer is now
derived from the state in every iteration, and is relative to the fastest reply.
