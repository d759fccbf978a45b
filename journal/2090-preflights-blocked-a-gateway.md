# Three unsigned preflights a second stalled a gateway (access-3)

**Found by** the independent check of access control. A valid rule had 2,800 header patterns, and a preflight named 7,900 fields. Each such request held the thread for 0.4 s, and another tenant's median read rose from 2 ms to 3 s.

## Cause
Every name was compared with every pattern, and each comparison made lower-case copies. Two different parties choose the two factors, and a preflight is free.

## Options
| Option | Verdict |
|---|---|
| Bound the patterns of a bucket | Stored rules would have to stay valid. |
| Bound the names of a request | 100 names against 2,800 patterns are still 280,000 comparisons for free. |
| Look the names up in a set | It does not cover patterns with a wildcard, which a tenant can use just as well. |
| Charge the tenant's CPU account | Anyone could then spend that tenant's share. |
| Bound the product (chosen) | The matcher counts the stored sizes of the patterns that it compares, and stops at 64 KiB. That is at most 16,384 comparisons, which no longer allocate. |

The bound covers origins too, and every request with `Origin`.

## Cost
A request beyond the bound matches no rule. 50 names against 100 short patterns are within it.

## Test
`BrowserTest.APreflightComparesABoundedNumberOfPatterns`.
