# The layout of the manual

**Problem.** Known issues were 2,480 of the README's 3,110 words. The 23 pages were in one directory, whoever their reader was. There was no glossary and no
diagram, and many pages gave rules without the problem that they solve. "Window" meant both the 10 s of a promise and the cost in flight, on one page.

## Decisions

| Question | Options | Chosen |
|---|---|---|
| Directories | By kind of text (tutorial, reference, design), or by reader | By reader. A tenant needs two pages, and should not have to find them among 23. |
| Link check | `lychee` is not in Debian 12, from which the lint installs everything else. Debian's `mkdocs` 1.4 needs a site configuration. | A script of 50 lines over Debian's CommonMark parser. It takes 3 s, and found no broken link after the move. |
| Diagrams | Images, or Mermaid | Mermaid, which a diff can show. |
| Paths in C++ headers | With the move, or later | Later, in one commit. Two of those headers are in 410 translation units. |

## What left the manual

- The results of the independent check at baf950d. [497](497-check-of-0.5.0.md) has them.
- The scheduler's own table of known failures. Its cases are rows of the known issues now.
- Tuning constants that no rule's reason depends on, such as poll intervals and cache sizes. The code has each beside its comment.
- One figure that no other entry has. All gateways together send a sequencer one report per 40 µs, and a thread may run four reports ahead of its part. With 1,200 gateway threads the
  stripe-read p99 was 4.2 ms, against 3.2 ms with 8 (simulator, 12 nodes at 60% load, `tests/scheduling/scenarios/reservations/gateway-threads.toml`).

## Length

The aim was not to grow. It was missed: see the table, in words as `wc -w` counts them. Stating each problem before its rules took about as many words as the removed constants and figures had.
The growth is the glossary, the index, the guides for tenants and operators, and this release's new mechanisms and known issues. The proofs in the fault model could move here, but known issues refer to them.

| Pages | d0be6a75 | 0.7.0 |
|---|---|---|
| Developer pages and promises | 23,600 | 24,800 |
| All of `docs/`, with the known issues | 38,300 | 47,800 |

## False statements

| It said | In fact |
|---|---|
| "No request waits for a controller" | Without a leader, a group with five or six members serves no read, because the membership leases end. |
| "`tests/` mirrors `src/`" | Only at the top level. There is no `tests/server/gateway`. |
| A hung device takes its node down after 5 s | Only if it holds the index. Otherwise one disk fails, after 10 s. Likewise, only a failed sync of the index fails all disks. |
| Large writes can pass a limit by under 1% | `LimitScenario.StripesThatFinishOutOfOrderCountAtTheirOwnPrices` requires that they do not. |
| A source directory depends only on those above it in the table | `net` and `control` include `scheduling/resources`, which includes `control`. |
| "Both [runtimes] model the disks" | A disk can be a device in both. |
