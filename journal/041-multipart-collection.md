# Multipart uploads on registers without compare-and-swap

## Problem
All stripes of one key live in one placement group, so a large object has to be many keys and a manifest. Completion,
abort, a repeated part, an overwrite and collection can then race on different gateways, with no atomic step that
decides between them. Deleting a part that a manifest names loses acknowledged data.

## Options
| Option | Why not, or why |
|---|---|
| One key per part number | A part uploaded again during completion changes a finished object. |
| Abort, or the overwriting PUT, deletes the parts | Abort races with completion. Every small PUT would read the old record. A crash leaks, and a GET in progress fails. |
| The manifest in the record's metadata | 10,000 entries are over 250 KB, and every listing would carry them. |
| A collector with a grace period alone | Wrong once a gateway stalls for longer than the period. |
| Immutable attempts, a marker per completion, and a collector | Chosen. docs/developers/s3-format.md has the protocol. |

Copies duplicate the bytes, so that a part belongs to one object key and needs no reference count.

Time remains in two places: the 30 minutes that readers of an old version get, and the 24 hours after which the marker
of a completion with an unknown outcome is ignored. Only the second affects safety.

## Evidence
`PartCollectionTest` runs 200 seeds of conflicting calls on two gateways against a store in memory, with stalls of up to
3 hours, errors, lost replies and crashes. It checks every manifest after every change, and that no garbage is left.

| Planted bug | Result |
|---|---|
| The collector ignores markers, which is the grace-period design | A live part is deleted at seed 24. |
| A completion removes its marker after a failed commit | Survived all 200 seeds: the test store's failed commits apply at once or never. A directed test in which the commit applies 23 hours late now catches it. |

## Weak points
A sweep lists all of a tenant's parts, one page per 1,000, and each gateway that the tenant writes through sweeps. That
is negligible for terabytes, but about 130,000 pages per sweep for a petabyte in 8 MiB parts. A queue of keys to check
would be cheaper, if a write returned the record that it replaced.
