# A mix and links that resemble Caldera's

## Problem

The headline figure of 0.2.1 used payloads of at most 60 kB on loopback. Every task drew its own duration and size,
every run had one output, and all tasks called one function. A scheduler tuned on that never pays for a transfer, and
can learn nothing from a function's earlier tasks.

## What the `pipelines` mix adds

| Property | How | Why this form |
|---|---|---|
| Typical duration and size per function | Each depth of a run has its own function. Its quantiles are drawn once, and a task is within 0.1 of them. | Reflection at 0 and 1 keeps the marginal distributions, so 15 tasks/s per worker still fill 80% of the slots. |
| Arrays | `np.full` of a word that hashes every input | The reference needs only one word per task. |
| Tiled maps, barriers, inputs of Zipf popularity | Three shapes, 10% of the runs each | |
| A scaled join cap | 1 GB times the scale, also for the sum of a run's outputs | Unscaled, one join at scale 0.05 can need 16 s of its link. |
| Code versions | 8, and all runs of a user come from one client | Executors belong to one user's client. |

`--mix uniform` keeps the earlier arrivals. For both mixes, a run's latency now ends when it is reported complete. The
client still reads the result at once, so reads load the store's links. 0.2.1's published figures included the read.

Link use comes from the kernel's interface counters, so it means the same for every engine. Idle slot time is the sum,
over 20 ms samples, of min(ready tasks that have not started, slots without a running function).

## 0.2.1 and the peers on capped links

128 workers x 8 slots, 500 Mbit/s, scale 0.05, an idle 32-core VM, one run per row. Caravel has TLS, three replicas and
a worker killed every 10 s. The peers have no encryption, durability or faults.

| Engine | Seed | Offered tasks/s | Runs | p50 | p99 | Ideal p99 | kB moved per task | CPU ms per task |
|---|---|---|---|---|---|---|---|---|
| 0.2.1 | 1 | 1,909 | 63 | 1.73 | 9.30 | 4.57 | 660 | 10.0 |
| 0.2.1 | 2 | 1,990 | 65 | 1.68 | 5.85 | 3.93 | 387 | 8.2 |
| 0.2.1 | 11 | 1,915 | 57 | 1.79 | 5.77 | 4.35 | 621 | 10.2 |
| Fused Dask, stealing | 1 | 1,909 | 63 | 2.67 | 11.8 | 4.57 | 603 | 7.1 |
| Fused Dask, no stealing | 1 | 1,909 | 63 | 4.79 | 24.6 | 4.57 | 425 | 6.3 |
| Fused Dask, stealing | 1 | 1,075 | 49 | 2.58 | 6.95 | 2.65 | | 8.7 |
| Fused Dask, stealing | 1 | 865 | 40 | 2.31 | 4.57 | 2.48 | | 9.9 |
| Fused Dask, stealing | 1 | 363 | 16 | 1.34 | 3.12 | 1.90 | | 9.6 |
| Ray actors, 64 workers | 1 | 609 | 31 | 2.55 | 5.15 | 2.34 | 1,173 | 33 |
| Ray actors, 64 workers | 1 | 363 | 15 | 1.99 | 5.26 | 2.04 | 1,345 | 40 |
| Ray tasks, 32 workers, one client | 1 | 273 | 16 | 2.28 | 12.7 | 2.25 | | 56 |

0.2.1 left 11 to 19% of all slot time idle while tasks waited, with links at only 9 to 16% on average. It opened 32,000
TLS connections for 54,000 fetches, and its workers used 5 to 7 ms of CPU per task.

128 Ray nodes do not fit in 128 GB: with object stores of 512 or 256 MiB, Ray's memory monitor killed tasks of most runs, at
each of three rates. That is a limit of the stand-in, not of Ray on a fleet, so Ray is compared on fewer workers. On capped
links its actors keep an output's only reader on the producer's actor, since plain round-robin moves every byte.

## Wrong guesses

- Ray nodes that start at once on one file system failed to register until each had its own socket names.
- The first run on separate VMs showed a median commit of 66 ms. Their clocks were up to 70 ms apart, and a commit's
  latency spans two machines. They are now set from one machine before a measurement. Slowdown uses one clock.
- With some 60 runs, p99 is the slowest run, and the ideal scheduler's is about 4. The median is the more sensitive figure
  at this size.
