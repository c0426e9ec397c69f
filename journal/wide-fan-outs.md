# Wide fan-outs on an idle cluster

A 5,000-way fan-out on 1,000 idle workers took twice as long in 0.3.0 as in 0.2.1. The scripts are in `experiments/wide-fan-outs/`.

## First round: placement and the root's output

`fan_out_phases.py` showed three causes of the slow 5,000-way fan-out. Times are from the root's end to the last start, in ms.

1. **Old delays kept tasks on the root's worker.** Its commit latency and start delay came from the previous burst, and a move cost more than the
   wait for a slot. In traces on a loaded machine, the last tasks were among the offer's first 48, and they started after 1.4 to 1.6 s. An offer whose sample is over three
   quarters idle now has no start delay, and a commit latency of at most 20 ms.
2. **Every recipient connected to a peer for the 15 kB root.** A delegation to 64 or more workers now carries up to 16 KiB of the inputs that all of them
   read, and the leader sends that before their tasks. The cost is on the leader's link: 9.4 MB for 625 workers. That was not measured on a capped link.
3. **Each shard has its own record of the workers that know a function.** So a repeat on another shard chose 238 new workers of 625, whose executors had to load it.
   One order on all shards, for every offer with a task per worker, left 0 or 1 new worker of 125, for up to 51. But it moved 1.9% more bytes in
   `simulate_mix.py --duration 15` (more in 7 of 9 seeds, at an equal mean slowdown), which may be noise. Without it, that simulation's results equal those before all changes.

The copies by themselves, on 1,000 workers and 32 cores, with one cluster each. The values above 400 in repeats are probably cause 1.

| | First fan-out | Repeats | Median fetch in repeats |
|---|---|---|---|
| Without copies | 1,450 | 424, 237, 226, 580, 212 | 7 to 23 |
| With copies | 781 | 834, 170, 206, 802, 200 | 0 |

1,000 tasks on 200 workers and 8 cores, three alternating clusters each. The last row includes the common order, and limits the latency to 5 ms. The change
for cause 1 was not timed by itself.

| | First fan-out | 9 repeats: median (range) | 12 joins of 400: median (range) |
|---|---|---|---|
| 0.2.1 | 104, 83, 82 | 55 (50 to 67) | 30 (24 to 33) |
| Before (0c2d140) | 801, 893, 879 | 931 (153 to 1,585) | 36 (29 to 56) |
| All three changes | 277, 568, 638 | 104 (75 to 142) | 33 (30 to 53) |

A fan-out was then still slower than in 0.2.1: twice in repeats, and 3 to 8 times at first, although the client has executors.
Before any peer has one of 5,000 tasks, the offer takes 6 to 21 ms of CPU, its placement 19 to 28 ms and the relay 5 to 7 ms (a loaded machine).
Nothing was changed for joins: 2,000 parents took 21 to 32 ms to end, their last commit came at 46 to 71 ms, and the join started at 59 to 96 ms.

## Second round: where the time goes

Figures for 200 workers or fewer are from 8 cores of a loaded machine, and are only a guide. Those for 1,000 workers are from 32 idle cores of a VM.

**The leader is the limit of a repeat.** It is busy almost from the root's commit to the last start. Timers in its event loop, on 1,000 workers:

| Step | ms |
|---|---|
| Apply the root's commit, and build the offer | 9 to 17 |
| Wait for the first delegations | 10 to 14 |
| Relay them, and apply 625 claims | 30 to 45 |
| Annotate, encode and write 625 results | 75 to 95 |

`serial_path.py`, which makes no system calls, has 20 to 26 ms for the last row. So the writes take about 60 ms. A bare loopback write that wakes its reader
costs 50 to 80 µs here, and only 10 µs of that depends on whether it has 2 or 17 kB.

**The roofline is the CPU time per task.** From `perf`, between the root's end and the last start, on 150 workers, in µs:

| | Fan-out: executor | worker | store | Join: executor | worker | store |
|---|---|---|---|---|---|---|
| 0.2.1 | 129 | 189 | 38 | 188 | 202 | 91 |
| Now | 338 to 391 | 218 to 237 | 50 to 58 | 228 to 249 | 236 to 240 | 94 to 102 |

So 5,000 tasks need 95 to 107 ms of 32 cores, against 56 ms in 0.2.1, and the first reaches a peer after 20 ms. **Even a leader without cost would give about 120 ms.**
The executor's excess is the isolation of tasks, on cold CPU caches: 67 µs to restore the client's context, 45 to check the function's state and 28 to seed the generators.

**A first fan-out pays for loading the function in each executor:** 1.9 ms and 195 page faults per task, against 0.25 ms and 11 (`burst_cpu.py`). That is 300 ms of 32 cores.
An executor inherits its first function from its spawner, so the second load is its first, and copies the pages of that code: 23 to decode, 19 to import, 64 to unpickle and 57 for the snapshot.

## Changes, each by itself

| Change | Gain | Kept |
|---|---|---|
| One order of workers per user on all shards, only for an offer that fills over half of an idle pool | New workers in a repeat: 0 or 1 of 125, for up to 42. A repeat of 1,000 tasks: 89 to 118 ms, for 323, 198 and 96 | Yes |
| On an idle pool, send the first 64, 128, 256... delegations while the rest is placed | The first delegations arrive 9 to 13 ms after the offer, whose whole placement takes 19 to 28 ms. Not timed end to end | Yes |
| Write a wide fan-out's or join's result at once, not after its batch | 1,000 tasks: 83, 99, 70 ms, for 219, 103, 92. No visible gain for a join | Yes |
| Reuse the previous task's profile in an offer | 4.8 ms for 7.0 (`serial_path.py`) | Yes |
| Build a result's handles in one call | Below the noise | Yes |
| Allocate a short task's large output before it starts | On the loaded machine the request took 0.41 ms, and a 30 MB hop 12.4 ms for 14.6. On idle cores 8.5 for 8.6 ms, which is within the noise | Yes |
| Write the results on four threads (`threaded-writes.patch`) | None: 165 to 260 ms, for 145 to 211. Joins, with all full batches written so: 78 to 130 ms, for 64 to 100 | No |
| No lower CPU priority for workers and executors | None: 750 tasks in 87 to 119 ms, for 74 to 100 | No |

With the first three, `simulate_mix.py --duration 15` gave identical results for three of four seeds. The fourth had a mean slowdown of 1.338 for 1.344, and 0.6% fewer bytes.
Each part of a fan-out has its own relays, so a holder of 16 to 512 KiB serves 48 of 625 readers, for 25 before. That was not timed.

## Results

`fan_out_phases.py 1000 4` on two clusters of each version, and `chain_phases.py` on three, on 32 idle cores. Versions alternated, but one fan-out cluster of 0.3.0 ran on another VM.
Values are medians and ranges in ms.

| | 0.2.1 | 0.3.0 | ae290a3 |
|---|---|---|---|
| Fan-out of 5,000, repeats | 119 (116 to 131) | 294 (248 to 395) | **170** (143 to 185) |
| The first fan-out of a function | 151, 156 | 383, 414 | **361, 434** |
| Join of 2,000 | 69 (54 to 80) | 81 (65 to 84) | 73 (60 to 87) |
| No-op chain, per hop | 1.14 (1.03 to 1.20) | 1.30 (1.17 to 1.46) | 1.18 (1.14 to 1.28) |
| 30 MB chain, per hop with its function of 2.4 ms | 8.5 (8.0 to 9.1) | 8.9 (8.7 to 9.5) | 8.5 (8.0 to 9.3) |

**Fan-outs remain slower than in 0.2.1.** Two ideas were not built. One spec per claim, with only the arguments of its siblings, might save the leader 17 ms, but only if
the tasks have the same successors. Restoring an executor's context after a task, not before the next, would move 110 µs per task from fan-outs to joins.

A later profile of `serial_path.py` was flat: building specs, annotating them and encoding results each had under a tenth of its samples, and nothing was changed.
Loading a wide stage's function while its root runs was not built either. The benchmark's root lasts 100 ms, and the loads need 300 ms of all cores.

## Ordinary tasks on a new cluster

`first_run_phases.py`, 16 workers, two clusters each.

- **The first fan-out waits for executors, not for placement.** Its root starts 0.46 to 0.56 s after the submission, while the template imports NumPy, which 0.2.1 did
  at the cluster's start. That environment had no bytecode files; with them, one run had 0.23 s. The 80 successors then start within 0.19 to 0.26 s, against 0.05 s.
  Later runs equal 0.2.1's.
- **Short tasks on popular inputs are as fast as in 0.2.1:** 0.81 to 0.84 s in repeats, against 0.75 to 0.85. The bound of 0.4 s omits the transfers. Each worker needs nearly all
  60 MB, and the longest fetch takes 0.16 to 0.30 s. On one machine that grows with the worker count. Nothing was changed.

## Wrong guesses

- **The first fan-out's excess is in placement or connections.** It is in the executors.
- **The wake-ups in the leader's writes can overlap.** With four threads, 128 results took as long as with one.
- **Executors with a low priority leave cores idle.** The idle time was before the leader's first write.
