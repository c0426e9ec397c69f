# Data plane

Workers must move 1 KB to 2 GB objects in bounded memory, without delaying their event loop.

All figures are rough: the 32-core VM was shared (load average 6 to 8 for the variant tables, 30 to
500 later), and variants ran one after another, not alternately. They come from
`benchmarks/data_plane.py` and `benchmarks/payloads.py`. `experiments/data-plane/variants.py` runs
the designs that lost. "Fresh" is the first repetition, into untouched arena pages.

## Small fetches: datagrams

At peak a worker reads from random holders among 1,000, so a bounded pool rarely has the connection,
and a full mesh would be a million connections.

| Design | CPU per lone fetch, both sides | 2,000 inputs on 1,000 holders |
|---|---|---|
| Pooled TCP (`tcp-only`) | 1.9 ms | 610-802 ms |
| Pooled TLS | 11.1 ms | 8.4-8.8 s |
| One AES-GCM datagram each way | 0.9-1.0 ms | 113-190 ms |

The CPU figure includes the benchmark's own timer wakeup. I expected about 0.1 ms. In a join a fetch
takes 50 to 70 µs of the reader's time; the profile of lone fetches is flat, which suggests cold
caches after each wakeup. Datagrams are always encrypted, so loopback pays what a fleet pays. The
price: a second protocol to allow in firewalls, no forward secrecy for small objects, and 100 ms
before a dead holder's refusal is seen over TCP. Only TCP can report an object missing. Late answers
raise that timeout to 400 ms, since falling back to TCP under overload would add load. IP
fragmentation at an MTU of 1,500 is unmeasured.

## Bulk reads: event loop or threads

| Design | 60 MB, fresh / reused | 2,000 x 1 MB, fresh / reused | Worst loop delay, fresh join |
|---|---|---|---|
| Event loop (`loop-reads`) | 122 / 26-30 ms | 11.6 / 0.88-0.89 s | 45 ms |
| Threads | 97 / 21-26 ms | 1.6 / 0.83-1.02 s | 12 ms |
| Threads, `MADV_POPULATE_WRITE` first (`populate`) | 101 / 34-40 ms | 2.7 / 1.41-1.48 s | 28 ms |

Populating was my first design and lost everywhere. Threads pay only for page faults and long frames,
so they read fresh extents from 128 KiB and reused ones from 2 MiB. Reads of 1 MiB instead of 256 KiB
(`large-reads`) gave 0.74-0.86 s against 0.75-1.05 s, but doubled the loop delay. TLS stays on the
loop, because its state belongs to the transport: about 0.8 GB/s per worker.

## Broadcast of 60 MB to 64 readers

| Children per worker | Fresh / reused | Copies from the producer |
|---|---|---|
| Unlimited (`no-relay`) | 2,349 / 1,739-1,928 ms | 64 |
| 2 | 613 / 190-244 ms | 2 |
| 3 (`ternary-tree`) | 451 / 144-176 ms | 3 |

Three children win on loopback. Two win on capped links and are the default
([separate-machines.md](separate-machines.md)). A worker relays only a download that
already has bytes, and aborts its readers when that download fails, so no wait cycle can form.
Keepalive frames keep a relay with a stalled source from looking silent itself.

## Memory

An allocation never waits: it evicts, or takes a spill file, so it cannot deadlock. Spilled objects
are mapped and never reloaded, so pinning needs no memory. A fetched input is spilled, not evicted,
until its first use, or a join larger than memory would evict its own inputs forever.

## Wrong guesses and bugs

- Caching every consumed output made a chain fault in fresh pages at each hop: 28-34 ms per 30 MB
  hop, against 8-14 ms without. An output that no peer fetched dies with its successors' outputs, so
  it shortens no recomputation. It is now freed at once.
- A neighbor that lacked an object was reported to the holder as a failed relay. If it had joined the
  tree meanwhile, its parent sent another copy. The integration test saw 5 copies from one worker.
- I blamed a 3.1 s join fetch on FIFO order, which uses one holder at a time. With round robin it
  takes 1.8-2.1 s, but the load differed, so the gain is unproven. The per-holder limit stays because
  it keeps a paused holder from filling the window. The figure matches a fetch into fresh pages.
- Fetching into a mapped spill file could block the loop on the disk. With buffered writes in threads
  (and round robin), the fetch phase of a 2 GB spilled join went from 5.5-6.0 s to 3.2-3.9 s.

## The wide join

The 2,000 x 1 MB join first took 2.4-2.7 s, and wakeups led its profile. Batched thread reads
([full-payloads.md](full-payloads.md)) came next. Then, on a quiet VM, `data_plane.py few-holders`
(1 GB from 3 holders, six runs in two alternations):

| Change | ms |
|---|---|
| None | 393-443 |
| The reader waits with `SO_RCVLOWAT`; the sender watches its socket only when it is full | 342-467 |
| Also 8 MiB per thread call, and twice the fetch window (chosen) | 310-368 |

Four fifths of the remaining CPU time are system calls, in one stream per holder. The whole run on
4 x 8 takes 0.94 and 1.17 s (medians of three, range 0.87-2.50) against 1.24 and 1.13 s (1.09-1.37), so
its gain is within the noise. On one worker with 32 slots, the layout of Ray on one node (0.61 s), it
takes 0.37 s. Untried: several streams per holder, and fetching before the last input commits.
