# Fresh pages

A task of the full-payload mix cost 73 ms of CPU, although its copies, hashes and transfers should add
up to about 15. A `perf` profile showed one cause: three quarters of the samples were in page zeroing.

The VM's host reclaims memory that the guest leaves free. `experiments/fresh-pages/page_costs.py`:

| First write, CPU s per GB | 1 process | 32 processes |
|---|---|---|
| Huge pages that were free for minutes ("cold") | 3.0 | about 7 (from the mix) |
| Huge pages that were just freed ("warm") | 0.03 | 0.17 |
| Warm base pages | | 2.2 |

Pages that had been free for 3 s were still warm. So a cold run pays for its **peak** memory, and
returning pages to the kernel is nearly free. The earlier guess, that each process should keep its own
pages, was wrong: 256 executors then hold the sum of their peaks.

## Changes

1. **`bytes` inputs are mapped.** Arrays already were, but each `bytes` input was copied to the heap of
   each reader. A new encoding leaves room for an object header, which the executor writes into its
   copy-on-write mapping. This relies on CPython's layout of `bytes`. A `memoryview` would have changed
   the type that functions receive. The old encoding would have put the header at an odd address.
   A restore uses the encoding that matches its commit, so an upgrade fails no run.
2. **An executor releases its free huge pages** after a task that took 4 ms per MiB or more. A first
   version summed the time of short tasks too, and cost the 30 MB chain 0.4 ms per hop.
3. **The cache is evicted before the arena grows**, beyond a sixteenth of the limit (it was a quarter).
   Evicting at that size even when resident pages were free raised transfers from 101 to 118 GB in the
   cold runs. Two runs of the old code differed as much (101 and 118), so that effect is unproven.

The three were not timed apart. The profile separates the heap (1 and 2) from the arena (3).

| CPU ms per task, seed 3 | Before, cold | First version, cold | Now, warm |
|---|---|---|---|
| Zeroing and faults in executor heaps | 45.6 | 13.9 | 4.9 |
| Zeroing arena pages | 30.3 | 25.1 | 1.3 |
| Copies in executors, the function's own included | 4.6 | 1.6 | 1.8 |
| The function's hash of its inputs | 2.1 | 1.1 | 2.1 |
| Digests of outputs | 1.0 | 1.2 | 1.7, with a second hash that is now skipped |
| `sendfile` and `recv`, for about 13 MB | 3.7 | 2.3 | 5.7 |
| Python in workers and executors | 3.2 | 2.2 | 4.3 |
| Store, other system calls, digests of fetches, unsampled | 15.1 | 22.0 | 4.0 |
| Machine | 105.6 | 69.4 | 25.8 |

The cold profiles sampled each process, which misses short wakes. The warm one sampled each CPU.

## Result

`benchmarks.mix --workers 32 --slots 8 --scale 1 --fault none --rate 450`, one run per row. "Warm"
follows `python -m benchmarks.touch_memory`, with more than the run's peak.

| Seed 3, 20 s, 8 runs (ideal 1.00 / 1.88) | p50 / p99 | CPU ms per task | Peak GB |
|---|---|---|---|
| Before, cold | 4.34 / 7.69 | 106 | 77 |
| First version, cold | 2.29 / 4.75 | 69 | 47 |
| Before, warm | 1.26 / 2.85 | 34 | 80 |
| First version and early commit, warm | 1.28 / 2.19 | 29 | 46 |
| With [placement by bytes](placement-by-bytes.md), warm | 1.23 / 2.18 | 26 | 48 |
| Fused Dask with stealing, warm | 2.03 / 4.39 | 48 | 98 |

| 40 s, final code | Ideal | p50 / p99 | CPU ms per task | Peak GB |
|---|---|---|---|---|
| Seed 28, 21 runs, warm | 1.02 / 4.29 | 1.33 / 5.06 | 10 | 31 |
| Seed 27, 18 runs, warm | 1.00 / 2.68 | 1.15 / 2.89 | 13 | 27 |
| Seed 27, a few minutes later | 1.00 / 2.68 | 1.14 / 4.01 | 21 | 29 |

So about half of the 73 ms in [peers.md](peers.md) was probably the state of the host. A cold VM gets
about 3 GB/s from its host, and this seed needs 30 GB in its first 4 s, mostly for the inputs of 256
running tasks that each read two outputs of about 45 MB. No setting of ours removes that wait.
Untried: releasing free arena pages sooner than after 5 to 10 s.

## Huge pages in the arena

`benchmarks.payloads`, four runs per cluster, seconds. Neither case shows a regression beyond the noise.
The join's slow runs are probably those on a worker whose arena must first grow by 2 GB.

| | Join of 2,000 x 1 MB | 60 MB to 200 workers |
|---|---|---|
| Huge pages | 3.17, 2.62, 2.79, 1.24 | 1.73, 1.83, 1.52, 1.49 |
| Without `MADV_COLLAPSE` | 2.48, 1.29, 2.24, 1.26 | 2.11, 2.43, 1.60, 1.58 |
| Huge pages again | 2.08, 1.10, 2.09, 2.08 | 1.95, 2.92, 1.16, 1.18 |

## Releasing arena pages sooner

Sampling `Shmem` showed arenas that only grew: to 28 GB on seed 61 and 51 GB on seed 3, where the model
needs 14 and 31 GB at once. Each arena kept its own peak, because the cache filled every resident page.
The cache is now evicted beyond its share at every allocation, and free huge pages are released after
0.5 to 1 s. One run per cell, p99 over ideal (peak GB):

| `--rate 450` | Seed 61, cold | Seed 3, cold | Seed 3, warm |
|---|---|---|---|
| Before | 1.70 (34) | | 1.16 (48), from above |
| [Prefetch](prefetch.md) | 1.38 (34) | 2.10 (58) | |
| Also these two changes and [subgraph pulls](placement-by-bytes.md) | 1.20 (31) | 1.75 (37), 2.05 (36) | 1.09 (39) |

The changes of the last row were not timed apart. Seed 3 stays slow when cold: its Montage run pins
16 GB of inputs within seconds, and the arenas grew by 3 GB/s, as fast as `touch_memory` gets pages
(50 GiB in 17 s). Its first cold run also had a recovery without a fault. The likely cause is that
the thread that populates an extent held the GIL during its page faults. It now calls
`MADV_POPULATE_READ`. With that and two such threads, the worst delay of an event loop was 0.54 s and
nothing was recovered. The limit is eight, because one join's cold pages need several threads.

Releasing every page after 1 s raised the median of repeated 2,000 x 1 MB joins from 0.98 to 1.44 s.
So the first eighth of an arena keeps its pages for 8 s, and that median is now 0.78 s.
