# 0.6.0 against 0.5.0, the first version and the peers

**With real payloads, 0.6.0 halves 0.5.0's p99, and beats a Dask that saves its outputs. Small tasks cost more than in 0.5.0, beyond the trade that the journal records.**

## Method

The versions alternated on otherwise idle 32-core AMD EPYC VMs. 0.5.0 (a8faf9dc) and the first version (fcb3125) ran today's benchmarks with their own `src`.
`experiments/release-timings-0.6/plans.py` has every command, and the order. The seeds are the first three from 9601, and from 9701, whose work is 77 to 83% of the slots' time, chosen before any result.
No result was wrong. The source still changed during the measurements:

| VM | Source of "0.6.0" | Plan |
|---|---|---|
| A | ecb16bbf | `plan_first` |
| B | e7ba7899 | `plan_real_payloads` |
| C | 222a5d20 | `plan_other_figures` |
| D | 55270882 | `plan_last` |
| E | c30c9f3d | `plan_remaining_cases` |

Four figures with slashes are p50 / p90 / p99 / maximum. A percentage in parentheses is steal time. **A VM's speed also varied without steal time:** the plain loop over 200 arrays took 0.37 to 0.63 s on A.

## How the peers save

Earlier comparisons favored Dask and Ray, which saved nothing. `--save-outputs` gives them three store hosts behind the same links (`benchmarks/engines/output_store.py`).

| Option | Verdict |
|---|---|
| A task that writes the output, as `to_zarr` does | Not built: it would hold a slot during the upload. |
| The client gathers the outputs and writes them | Not built: the client's link has no cap. |
| **A thread of the worker uploads once, the receiver forwards, and both sync** | The same path as Caravel's, without encryption, hashes, a log or the third copy. All uploads share a link equally, where Caravel's small results go first. |

A trial on A chose the peers' settings: seed 8101, 20 s, 57 runs at 70% load, once each. The ideal has 1.00 / 1.18 / 1.98.

| | p50 / p90 / slowest | CPU ms per task | Steal |
|---|---|---|---|
| 0.6.0, first on the new VM | 1.79 / 3.13 / 4.58 | 56 | 9% |
| Dask with the kernel's BBR | 4.04 / 8.42 / 10.5 | 41 | 11% |
| Dask with Reno, which Caravel's nodes select | 2.20 / 3.45 / 4.17 | 34 | 1% |
| Ray actors, with Reno | 20 unfinished after 30 s | 120 | 7% |
| Ray tasks, with Reno | 54 unfinished | 105 | 37% |

The steal time confounds BBR with Reno. The peers got Reno. **Dask's slowest run is better than Caravel's here, and 65 s at 80% load reverse that.** We did not separate the effects of duration and load.

## Real payloads, on B

| Seed; runs; load | Engine | Slowdown | CPU ms | GB | MB per task: workers' links, store's | Slowest 2%: queue, fetch, save, s | Steal |
|---|---|---|---|---|---|---|---|
| 9703; 172; 80% | Ideal | 1.02 / 1.58 / 2.42 / 2.52 | | | | | |
| | 0.6.0 | 2.08 / 3.08 / 5.28 / 5.41 | 51 | 30 | 3.9, 1.2 | 3.2, 0.7, 4.2 | 5% |
| | 0.5.0 | 2.86 / 5.39 / 7.99 / 9.49 | 62 | 38 | 5.6, 1.2 | 7.7, 7.0, 4.5 | 4% |
| | Dask | 3.34 / 8.55 / 16.2 / 18.5 | 32 | 51 | 9.9, 0.8 | | 0% |
| | Ray tasks | 138 unfinished | 142 | 109 | 12.4, 0.4 | | 7% |
| | Ray actors | 148 unfinished | 92 | 86 | 8.4, 0.4 | | 0% |
| 9705; 204; 78% | Ideal | 1.01 / 1.46 / 1.85 / 2.46 | | | | | |
| | 0.6.0 | 2.02 / 4.01 / 11.6 / 12.5 | 53 | 36 | 3.5, 1.7 | 0.8, under 0.5, 25.7 | 0% |
| | 0.5.0 | 2.24 / 5.67 / 26.2 / 31.0 | 57 | 40 | 4.8, 1.5 | 1.1, under 0.5, 66.6 | 0% |
| | Dask | 3.74 / 12.5 / 23.0 / 24.2 | 34 | 55 | 9.7, 1.3 | | 0% |
| | Ray tasks | 152 unfinished | 157 | 114 | 15.5, 0.9 | | 0% |
| 9713; 182; 82% | Ideal | 1.07 / 1.86 / 3.19 / 3.73 | | | | | |
| | 0.6.0 | 2.46 / 3.92 / 11.2 / 13.0 | 52 | 35 | 3.8, 1.4 | 0.7, under 0.5, 21.0 | 0% |
| | 0.5.0 | 3.34 / 9.11 / 25.2 / 29.2 | 53 | 43 | 5.3, 1.4 | 7.9, under 0.5, 39.5 | 0% |
| | Dask | 3.68 / 8.98 / 17.6 / 32.0 | 29 | 51 | 8.6, 1.1 | | 0% |
| | Ray tasks | 120 unfinished | 148 | 118 | 13.7, 0.8 | | 0% |
| Pooled; 558 | Ideal | p50 1.02, p99 2.48 | | | | | |
| | 0.6.0 | 2.22 / 3.61 / 11.2 / 13.0 | | | | | |
| | 0.5.0 | 2.79 / 6.89 / 24.8 / 31.0 | | | | | |
| | Dask | 3.58 / 9.99 / 20.3 / 32.0 | | | | | |

- Caravel's distance from the ideal, over Dask's, is 0.46, 0.37 and 0.53 at p50, and 0.21, 0.46 and 0.56 at p99. Pooled, it is 0.47 and 0.49, against a goal of 0.5. That margin is within the noise.
- **Saving is Caravel's tail.** Three store hosts take every copy. Whether their links, their one disk or the priority of small results is the cause was not measured.
- Ray used 74 to 93% of the CPUs, and up to 118 of the 128 GB. So this measures its cost on a shared machine, not its scheduler. The actors' round-robin also gives the slow worker a full share. Other sizes of its object store were not tried.
- Neither peer ran without the slow link, so its part in Dask's figures is unknown.

## 100 workers on loopback

Scale 0.01, 1,500 tasks/s for 30 s, 900 users, no faults. The goal is a p50 of 1.06 and 7 ms of CPU per task. Cells are p50 / p90 / the slowest run; CPU ms per task.

| On A | Seed 9605, 41 runs | 9606, 46 runs | 9611, 47 runs |
|---|---|---|---|
| Ideal | 1.01 / 1.40 / 2.21 | 1.02 / 1.56 / 3.16 | 1.01 / 1.58 / 2.75 |
| 0.6.0 | 1.59 / 2.63 / 5.93; 10.1 (14%) | 1.67 / 2.86 / 3.83; 10.2 (12%) | 1.65 / 2.66 / 3.61; 10.5 (12%) |
| 0.5.0 | 1.59 / 3.01 / 5.10; 9.6 (15%) | 1.45 / 2.76 / 3.32; 8.8 (5%) | 1.34 / 2.35 / 3.04; 7.9 (0%) |
| fcb3125 | 1.20 / 2.25 / 2.82; 3.5 (2%) | 1.37 / 2.91 / 3.57; 3.2 (0%) | 1.31 / 2.37 / 3.67; 3.8 (6%) |

On A, the steal time hid the difference between the versions. So the same seeds ran again, with at most 1%:

| On D | Seed 9605 | 9606 | 9611 |
|---|---|---|---|
| 0.6.0 | 1.27 / 2.06 / 2.65; 8.7 | 1.48 / 2.56 / 3.15; 9.5 | 1.29 / 2.14 / 3.01; 8.9 |
| 0.5.0 | 1.27 / 2.03 / 2.52; 7.4 | 1.40 / 2.45 / 3.21; 7.9 | 1.31 / 2.44 / 3.03; 7.6 |
| fcb3125 | 1.13 / 2.13 / 3.20; 3.2 | 1.29 / 2.90 / 3.66; 3.1 | 1.18 / 2.41 / 3.93; 3.5 |

Slowdown is level with 0.5.0's, and CPU time is 17 to 20% higher. Both goals are missed. They came from other arrivals, with an ideal p99 of 1.38, on which fcb3125 had a p50 of 1.06. Here it misses that too.

## The hard cases

Each script of the cases that 0.5.0 missed by 3.5 to 45 times ran once, without steal time. Most limits are a control run on the same cluster. The goal is twice the limit.
A bug of `run_step.py` lost the output of both lookup tables on D, and skipped three other cases. Those five ran on E.

| Case | Measured / limit, s | Ratio |
|---|---|---|
| A shuffle of 200 x 200 pieces; as a rechunk | 0.79 / 0.89; 0.88 / 0.84 | 0.9; 1.0 |
| 40 runs read one literal of 60 MB; one output | 2.96 / 2.76; 2.30 / 2.32 | 1.1; 1.0 |
| A hung attempt, with `speculative=True` | 1.96 / 2.75 | 0.7 |
| The mean of an array of 381 MiB in the client's memory | 1.47 / 0.79 | 1.8 |
| **The slowest small run beside one of 250,000 tasks** | 0.59 / 0.25; the next slowest took 0.38 | **2.4** |
| A small run beside long tasks | 0.62 / 0.54 | 1.2 |
| Rolling windows | CPU time, over that of Dask's threads | 1.9 |
| A lookup table as an output; as a global | 3.63 / 2.83; 3.06 / 2.88 | 1.3; 1.1 |
| One slow worker | 1.74 / 1.29 | 1.4 |
| A stencil that loses a third of its workers; the last of three trials, which recomputed nothing | 1.83 / 3.36 | 0.5 |
| Tiles with an `Affine`; masked tiles | 0.94 / 0.92; 1.02 / 0.95 | 1.0; 1.1 |
| A dataframe shuffle | 15,042 tasks, of at most 25,000 | Passes |
| A bucket's endpoint without a scheme | A `ConfigurationError` | Passes |

Those runs had the later third copy of literals, which was [taken back](large-literals.md). These ran afterwards on the released source, on another idle 32-core VM:

| Case | Ratio of each run |
|---|---|
| The array of 381 MiB, whose limit was 1.3 to 1.4 s on this disk | 1.4, 1.2, 1.3, 1.4, 1.4 |
| **The slowest small run beside one of 250,000 tasks** | **3.7, 2.8, 2.7** |
| Rolling windows, with a goal of 3 | 2.2 |
| A shuffle of 500 x 500 pieces; as a rechunk | 1.5; 1.8 |
| 40 runs read one literal; a lookup table | 1.2; 1.5 |

So the small run beside a large one still misses. It took 0.68 to 0.92 s, against 0.34 to 0.51 s in [earlier trials](earlier-figures.md) on this kind of VM. The difference was not traced.

## Small tasks and real code

The order on A was 0.6.0, 0.5.0, 0.5.0, 0.6.0, 0.6.0, 0.5.0. Steal time was at most 3%, except for no-ops in 0.6.0's second run (6%) and 0.5.0's third (9%), and the third runs of the collections (7% and 5%).
The last of those six runs also had the slowest plain loops. The peers ran once on C, without saving.

| | 0.6.0 | 0.5.0 | Dask | Ray |
|---|---|---|---|---|
| No-ops/s, thousands | 36.4, 36.2, 45.4; on C, 41.8 | 49.7, 59.8, 34.6 | 9.5 | 21.6 |
| CPU µs per no-op: leader | 97, 94, 82 | 60, 55, 79 | | |
| Followers | 75, 73, 63 | 53, 48, 71 | | |
| Workers | 83, 82, 74 | 54, 54, 64 | | |
| Clients | 147, 145, 116 | 108, 93, 144 | | |
| Chain of 1,000 no-ops, s | 1.67, 1.50, 1.47 | 1.16, 1.11, 1.73 | 0.15 | 2.43 |
| Chain of 200 x 30 MB, s | 2.06, 1.98, 1.85 | 1.63, 1.57, 2.35 | 0.63 | 2.20 |
| The plain loop beside it, s | 0.58, 0.51, 0.45 | 0.37, 0.40, 0.63 | 0.62 | 0.55 |
| Fan-out of 5,000, s | 0.60, 0.43, 0.47 | 0.31, 0.29, 0.47 | 3.08 | 1.32 |
| Join of 2,000 x 1 MB, s | 1.05, 1.41, 0.97; on C, 1.08 | 1.25, 0.91, 1.29 | 2.70 | 0.70 |
| Building and submitting 30 plain tasks, ms | 7.8, 6.2, 5.5 | 3.7, 4.1, 5.7 | | |
| 6,000 | 213, 207, 151 | 97, 98, 162 | | |
| 6,000 that read a settings module | 237, 194, 180 | 144, 123, 202 | | |
| That read 30 MB | 417, 258, 291 | 257, 232, 367 | | |
| That read a large dict | 365, 215, 203 | 189, 177, 261 | | |
| Of a sweep | 455, 312, 335 | 352, 294, 426 | | |
| With a list of paths | 205, 120, 116 | 136, 116, 170 | | |
| The scene, s | 1.74, 1.96, 1.87; on C, 2.05 | 4.20, 4.51, 4.91 | 1.89 | 1.50 |
| Its first run | 2.25, 2.57, 2.47 | 4.33, 4.56, 5.44 | 2.29 | 2.01 |
| Tree reduction | 0.53, 0.63, 0.53 | 0.50, 0.53, 0.62 | 1.68 | |
| Matrix product | 0.78, 0.79, 0.89 | 0.77, 0.89, 1.04 | 0.95 | |
| Tall-skinny QR | 0.47, 0.42, 0.64 | 0.42, 0.47, 0.54 | 0.90 | |
| SVD | 0.33, 0.29, 0.42 | 0.28, 0.31, 0.35 | 0.51 | |
| Temporal composite | 1.11, 0.94, 1.27 | 0.85, 1.00, 1.05 | 1.79 | |

The output of Caravel's other three single runs on C was lost. Ray's driver failed at its shutdown, after the figures, since it never disconnected; it now does.

Below, the first figure is from A, where 0.6.0 had up to 11% of steal time and 0.5.0 3%. The others are from C, with at most 2%.

| | 0.6.0 | 0.5.0 |
|---|---|---|
| 1,000 workers, ms: fan-out of 5,000 | 414, 286, 216 | 222, 163, 170 |
| Its first run | 736, 574, 525 | 552, 363, 394 |
| Join of 2,000 | 138, 114, 103 | 110, 94, 93 |
| Submit of 30 tasks | 12.0, 9.5, 12.0 | 9.1, 9.2, 8.5 |
| Of 6,000 | 385, 263, 241 | 298, 195, 202 |
| Starting 8,000 executors, s | 6.7, 5.5, 4.4 | 4.0, 3.0, 3.3 |
| Heavy imports, s: a new cluster | 3.77, 2.65, 2.94 | 3.60, 2.84, 2.80 |
| Its second run | 0.47, 0.45, 0.46 | 0.85, 0.46, 0.44 |
| A new user | 0.78, 0.73, 0.73 | 0.77, 0.77, 0.73 |
| Broadcast of 60 MB, s: first run | 2.90, 2.07, 2.05 | 2.31, 1.88, 1.95 |
| Median of the next three | 1.65, 1.08, 0.87 | 1.20, 0.82, 0.84 |

Saving and suspension ran once on C, and docs/performance.md has their figures.

### What is worse than 0.5.0

No-ops, submissions, the fan-outs and the start of many executors. [The recorded trade](where-the-time-goes.md#what-the-gains-cost-elsewhere) is 8% of a small task's CPU time, and 7 µs per submitted task.
The medians here are 38% for a no-op, and 18 µs. The noise is of that size too, but every pair on 1,000 workers has the same sign.

We looked for one cause, with no-ops on 0.5.0 and 16 later commits, four times each, on two cores of a saturated machine. The leader's time over the followers', which cancels the machine's speed, rises in small steps:
from 1.07 in 0.5.0 to 1.11 at 215ea392, 1.21 at 444d3f58 and 1.27 at e7ba7899. No commit stood out from the noise, so nothing was changed.

Both versions are far below [0.4.0's 137,000 no-ops per second](final-timings-0.4.md), while Ray's figure is unchanged. 0.4.0 was not run on these VMs, so that loss is unexplained.
