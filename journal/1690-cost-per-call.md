# The cost per call

## Problem
A request costs about 260 µs of CPU time, and the profiles of gateways and nodes are flat. Sampling had named allocation (10% of a gateway), clock reads (6%) and the timer heap (4%).

## Method
The machine had a load average of 90-170 on 32 cores and no hardware counters, so this entry counts instructions instead of timing requests. **The effect on the saturation rate is not measured here.**

- **Instructions:** callgrind on `tierq bench --runtime sim --threads 1`, with `node-loss.toml` cut to 3 s, one disk per node, one gateway, 30 tenants, 1,000 keys and no fault. Size scale 256.
  The counts are divided by its 15,069 attempts, and include the preload. The simulator and the checker are about 65,000 instructions of each total. There is no kernel and no RocksDB.
- **Clock reads:** the same scenario on real processes, with a preloaded library that counts `clock_gettime`.
- **Answers:** `history.csv` of the simulation is identical byte for byte before and after the first four changes and that of entry 1691, also with the loss of a node.

Valgrind 3.19 cannot read clang's DWARF 5, so run it on a copy after `strip -g`.

## Changes
One build had the first four changes and that of [1691](1691-idle-processes.md). Each gain is the difference in the functions that the change touches.

| Change | By itself, per request | Why |
|---|---|---|
| The codec keeps its position in a register | Its own instructions: 39,400 to 18,100 | It passed the position by reference through a function for each struct. A copied byte may alias the position, so each field loaded and stored it. |
| A cached record is answered in place, and equal lists of locations are not merged | About 4,400 fewer | A node hashed the key and searched the cache twice, and moved the request and the record three times each. |
| An empty table is not searched | 4,500 to 1,800 | A lookup consults five tables of writes in progress, and Abseil hashes the key even for an empty one. |
| Estimates use the event's last clock reading | Gateway: 1.91 and 1.92 to 0.98 and 0.97 million reads per run. Nodes: 1.04 and 1.07 to 0.75 and 0.80. | A read takes 26 ns, so that is about 2 µs per request. |
| All of them | 276,600 to 244,400 instructions | |
| Inputs below 256 bytes use the CRC32 instruction | About 1.4 µs, computed from 95 calls and the table below | |

| CRC-32C of so many bytes, ns (least of 300 rounds) | 14 | 40 | 136 | 188 | 256 | 512 |
|---|---|---|---|---|---|---|
| ISA-L with AVX-512 | 18 | 20 | 36 | 45 | 23 | 25 |
| The instruction | 6 | 4 | 15 | 24 | 28 | 56 |

The codec's steps, in instructions to encode and decode one lookup's frames, of 140 and 192 bytes:

| | Request | Reply |
|---|---|---|
| Before | 702 + 1,053 | 1,070 + 1,631 |
| Position by value, fields inlined | 497 + 574 | 639 + 1,122 |
| Also one bounds check for a struct of fixed size, and one resize per frame | 342 + 564 | 481 + 821 |

The fixed-size reader gives up at the first length that differs, and the general one starts over. So structs can still grow between releases.

### Which clock reads may be cached
A pause can fall between any reading and its use, so code that tolerates a pause tolerates an older reading of the same event. Leases, deadlines and `ClockMonitor` read the clock all the same.
`now` refreshes the cache, so the two never run backwards against each other. Reading the clock once at the start of a pass would be simpler, but a reply that arrives during the pass would
then seem faster than the network. The cache is instead cleared for each connection's input, and filled after its `recv`. Asio's handlers may follow a blocking wait, and get no cache.

## Roofline of a lookup
A request makes 14 calls, of which 7.25 are lookups. These figures leave out the simulator's send, of 425 instructions.

| Instructions per lookup | Before | After | Bound (estimate) |
|---|---|---|---|
| The gateway registers, encodes and checksums the call | 1,050 | 740 | 200 |
| The node answers the decoded request | 4,340 | 2,990 | 600 |
| The gateway decodes and counts the reply | 2,280 | 1,410 | 300 |

The bounds count a load and a store per field, three instructions per eight checksummed bytes, one hash lookup, and the disk's wait estimate.
What remains at the node: prefetching 520, the wait estimate and the forecast 480, encoding 450, the search of the cache 200, and the tables of writes in progress 250.
The same calls to echo servers take 53 µs, mostly in the kernel. The 32,000 instructions and the clock reads and checksums that are gone should be worth 10-15 µs, so they do not double the rate.

## Wrong guesses, and what was left
- I had expected coroutine frames and strings to lead. A gateway makes about 30 allocations per request, which take about 3,000 instructions with their release. The codec took ten times as many.
  The allocator's share of the samples is probably cache misses ([110](110-build-and-allocator-options.md)), which callgrind does not show and a pool would have too. I built no pool.
- The timer heap takes 3,000 instructions per request over all processes, the simulator's included. It is unchanged.
- A cache of encoded records would save the copy and the encoding of the record, about 300 instructions per lookup or 1% of a request. It is not built.
- A gateway still reads the clock about 60 times per request. The admission's reads enter the tenants' accounts, so they stay exact.
