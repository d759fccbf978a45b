# A review of the changes to the independent check

[61](061-second-independent-check.md) changed the checker, and only its author had read those changes.

| Change | As strict as before? | Action |
|---|---|---|
| `exact_bytes` takes a whole body's MD5 from the put's ETag. | Yes. The client computes that ETag from the bytes that it sends, and never takes it from a reply. Ranges and multipart objects are still regenerated. | None |
| The limit's allowance is up to four stripes for a tenant with a reservation. | Yes for the earlier tenants, and it is the published formula. | None |
| A failed connection empties the pools of all gateways. | No. Each kill of one gateway closed the idle connections to the others. That could hide a gateway that drops old connections, or leaks memory on them in the soak. | Only on separate machines, where a power loss needs it |
| `reservation` skips every tenant with a limit. | No. The promise excuses 3 s for a lost gateway's lease, not the run. | `fixed_rate` is checked, except for requests in the first 3 s of a gateway's outage. |

The promise excuses only the shortfall that the lost lease forces. Clients cannot see leases, so the check excuses all demand of
those 3 s. The checker of `tierq bench` is stricter there.
