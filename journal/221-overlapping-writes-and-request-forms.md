# Wrong S3 results that were linearizable, or nearly

## The PUT that ends last
A version is chosen at the start, so of two overlapping PUTs the random write id decided. That is linearizable, but S3's
users expect the later end to win. A single stripe now arrives before its version is chosen. For several:

| Option | Why not, or why |
|---|---|
| Give the record a new rank at the commit | Then a lower version is no longer garbage, and every overwritten large object whose notice was lost waits for `write_timeout`. |
| Give long writes a lead in the counter | The same loss, for the short write that ends later. |
| Store every large PUT as a part and a manifest | A second lookup for each GET, and the part collector for every object. |
| Look the key up after the last byte, and copy the stripes to a new version if superseded | Chosen. It costs one lookup per PUT above 1.5 MiB, and a read and a write only after an overlap. |

Writing a later stripe pins the version, so that the other write's notice does not erase what the copy needs.

On nine real nodes, ceph/s3-tests at 5b39871 passes the three `test_atomic_dual_write_*` in six runs of six, and 45 of the 46
selected tests of atomic, conditional and multipart writes. The other names part 1 twice in a completion.

## A replaced part
Attempts sorted by the gateway's clock at their start, and a completion took any that matched. Accepting only the latest by
clock would refuse the right ETag under skew. A small key per part now names the current attempt, for one empty write.

## Listings
A listing took the highest record on any member, so a completion could name a part that one member held, and DeleteBucket
could trust a tombstone that one member held. Instead of a second read in each caller, the listing confirms every record
that fewer than five replies have. Without writes in flight or absent members, that is none.

## Hosts
Without a list of domains, `prod.example.com/logs/a` is ambiguous. Guessing from the existence of the bucket `prod` still
writes to `logs` when `prod` is misspelled. Refusing unknown dotted hosts costs existing path-style deployments one
setting, and is the only rule that is never wrong.

## XML
pugixml returns an element's first text node, keeps unknown entities, and ends a text at `&#0;`. CDATA was one of several ways
to delete `foo` by naming another key. The parser now joins the text once and refuses the rest. A conforming parser would
turn the carriage returns that clients send in keys into line feeds.

## Space
A delete reports the record that it replaced, so a multipart object's parts go after a minute instead of 30 to 75, without
a lookup per DELETE. The price is that a GET of a deleted multipart object has that minute. Sweeping every minute was the
alternative, at 30 times the listings. Because every gateway now sweeps every tenant, one with a wrong clock could have
expired everyone's uploads, so expiry uses the clock only as a signed request has confirmed it.
