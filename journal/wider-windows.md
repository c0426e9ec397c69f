# Wider windows, direct copies and short fetches

**The transfer windows do not limit the mix.** One change of the order paid a little: a ready task's short fetch now precedes a wide join's inputs.

## The question

The simulator matches the machines' fetch time only with two thirds of their link rate, and at the full rate Seismology's slowdown would be a quarter lower.
Do the transfer windows cause that, in the mix itself? And do two direct copies of a result save it sooner than a relay?
Both depend on each machine having its own CPU and link, with the host's delays. 20 worker machines, four store machines and two client machines answer that.

## The answer

`benchmarks.scale_out --rate 300 --scale 1 --duration 45 --max-run-size 250 --fault none --seed 651` on fec640e9, with the patches of `experiments/wider-windows/`.
Each row is **one** measurement of 140 runs, in this order, and all results were right. It cost 11 core-hours. A gain of a third would have shown, so I did not repeat them.

| | Slowdown, mean; p50 | Fetching on the path, s | A lone input of over 8 MB: median; mean, ms | Wide joins after their last commit: mean of 7 or 8, s | Median save: one result; a map, s | Links, MB/s; steal |
|---|---|---|---|---|---|---|
| Unchanged | 2.17; 2.06 | 0.50 | 203; 284 | 1.05 | 0.31; 0.42 | 256; 9% |
| `none`: 16 windows of 30 ms, and no limit at the sender | 2.22; 2.10 | 0.47 | 176; 251 | 0.91 | 0.27; 0.38 | 289; 9% |
| `reader`: 16 windows | 2.19; 2.03 | 0.51 | 232; 273 | 0.97 | 0.23; 0.64 | 283; 11% |
| `sender`: no limit there, and two direct copies of results | 2.30; 2.07 | 0.94 | 238; 361 | 2.83 | 0.22; 0.60 | 265; 13% |

Without windows, fetches were 12% shorter on links that were 13% faster. Direct copies are within the range of the three rows with relays. Neither was kept.
So my guess was wrong, and the rest of the link is lost elsewhere: one connection carries about 200 MB/s, and hosts withhold CPU time from the tunnel.

## The slowest runs on machines

I traced the 13 slowest runs of each "after" measurement [on 91 machines](stripes-on-machines.md), with both ends' traffic and steal time during each long wait.

- In about 25 of those 39, a long wait involved a machine whose host withheld over a quarter of its CPU time. Such a machine moves about 160 MB/s, which is above the threshold of a slow link.
- Fetches of 2 to 13 MB took 5 to 16 s on readers whose links were full. The simulator has the same waits, on the collectors of wide joins.
- A link's rate in one measurement predicts that in the next poorly: the correlations are 0.2 to 0.4. So a collector cannot be chosen much better from its past.
- The six unread maps need no unfair window. In a model of three to eight processes behind one full link, their shares differed by up to 2.6 times, and none starved.
  But an eighth of that machine's 174 MB/s reads one map of 1 GB in 46 s. A measurement needs more client machines.

## Orders, in the simulator

`python -m tests.simulation.mix --workers 250 --shards 24 --duration 20 --link-mb-per-s 220 --client-s 0.2`, about 790 runs per row. "Others" omits Seismology.

| Seeds 1 to 4 | Mean | p90 | p99 | Others' p99 | Seismology's mean |
|---|---|---|---|---|---|
| Unchanged | 1.929 | 2.82 | 3.73 | 3.30 | 3.48 |
| Every worker has each run's current urgency key, at no cost | 1.920 | 2.83 | 3.82 | 3.30 | 3.49 |
| And a worker whose part of a run is ahead gets a later key | 1.931 | 2.86 | 3.84 | 3.44 | 3.52 |
| A transfer's key rises with the bytes that its run awaits on that link: up to 64 MB; without a cap, at half the weight | 1.928; 1.914 | 2.82; 2.73 | 3.80; 3.84 | 3.34; 3.19 | 3.56; 3.59 |
| A ready task that lacks under 16 MB gets a lead of 3 | 1.910 | 2.76 | 3.82 | 3.35 | 3.51 |
| **Under 64 MB, and a lead of 1.5** | 1.905 | 2.75 | 3.70 | 3.11 | 3.55 |
| Seeds 31 to 34, held out: unchanged | 1.894 | 2.72 | 3.88 | 3.20 | 3.57 |
| With that lead | 1.875 | 2.59 | 3.92 | 3.12 | 3.56 |
| 1,000 workers, 26 shards, 10 s, seeds 41 to 43, only 379 runs: unchanged | 1.983 | 3.05 | 3.51 | 3.51 | 3.36 |
| With that lead | 1.939 | 2.95 | 3.58 | 3.30 | 3.42 |

The lead gains 0.02 to 0.04 in the mean and about 0.1 at p90, and **nothing at p99**, which is Seismology's one link. It was kept, with a quarter second of the link in place of 64 MB. It has not run on machines.

## A test that the lead exposed

`test_copies_bound_the_recomputation[0-k_means-partition]` then took 11.5 s against its bound of 9.5 s. Of 32 seeds, three had taken that long before the change, and six after it, one of them 39.6 s.
The test drew the partition's direction at random. In the two slow seeds that I traced, the isolated worker received nothing, while its heartbeats and keepalives still arrived, so nobody suspected it.
TCP cannot do that: with the ACKs dropped by nftables, a sender's new bytes stopped arriving within 0.15 to 0.5 s. The simulator's streams have no ACKs, which suits its checks of safety but not a bound on time.
The test now runs all three directions with the same bound, and the worker that receives nothing goes silent after 0.5 s. A proxy that forwards only one direction would still cost those 7 to 37 s.
