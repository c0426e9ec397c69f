# Shard count and CPU priorities on one machine

## Problem

At peak, a commit on a run's critical path took 18 ms. Timestamps in the leader showed no long garbage
collection, heartbeat or tick. The two leaders were saturated: 161 µs per task, 43% of it in the kernel.

`benchmarks.mix --seed 11` for 14 s, or for 16 s with a leader killed (†), one run each. Times are means.

| Layout | Round, ms | Submit / result, ms | Worker's wait per wake, ms | Store, µs per task | p50 / p99 |
|---|---|---|---|---|---|
| 2 shards, a session per replica | 9.9 | 47 / 59 | 1.0 | 270 | 1.22 / 1.96 |
| 4 shards | 2.2 | 10 / 15 | 4.9 | 424 | 1.26 / 3.13 |
| 4 shards, 8 ms rounds † | 3.7 | | | 371 | 2.02 / 7.74 |
| The same in one session, workers at nice 7 † | 9.4 | 43 / 49 | 1.0 | 277 | 1.18 / 1.75 |

More shards alone made it worse. With autogroup scheduling, Linux gives each session one share, so all
1,000 workers together had the weight of one of 12 replicas. In the third row, workers were suspected nine
times after 2 s of silence.

## Decisions

- **One session**, with workers and executors at a lower priority.
- **One shard per 2,048 slots, up to 4.** Two shards in one session were not measured.
- **Rounds follow the mean task duration.** They followed the shortest queued task, which gave each shard 200
  rounds per second. The first two rows put a round at 2.9 ms of CPU over three replicas.

`experiments/cpu-priorities/compare_priorities.py` ran 8 s of arrivals on one cluster, in this order:

| Workers and executors | p50 / p99 | CPU, µs per task |
|---|---|---|
| Nice 7 | 1.06 / 1.32 | 1,734 |
| Nice 7, `SCHED_BATCH` | 1.07 / 1.32 | 1,639 |
| Nice 12 | 1.06 / 1.26 | 1,632 |
| Nice 0, `SCHED_BATCH` | 1.05 / 1.33 | 1,546 |

Below saturation they do not differ, and the falling cost may be warm-up. `SCHED_BATCH` stays because it cut
a worker's preemptions from 0.32 to 0.01 per no-op task.

## The niceness is a trade-off

Nice 7 was chosen from runs of at most 22 s. A 150 s run with a long burst then had 16 elections. Unlike a
session's, the workers' total weight grows with the number that are runnable: 30 per core leave a leader
14% of it. The next choice was nice 17 for workers and 19 for executors, which by the same arithmetic leaves 60%.

A later trace blamed such a collapse on the kernel's memory compaction, so starvation was never shown. The
larger difference has a measured cost: 16 to 19% of the CPU was idle while 90 to 260 processes were runnable.

A direct comparison decided, on a burst of 17,970 tasks/s (`--duration 24 --seed 44 --fault none`, a VM with
steady CPU, one run per row, in this order). Times are per run's critical path.

| Worker, executor | p50 | p90 | p99 | Fetch, ms | Commit, ms | Datagram timeouts |
|---|---|---|---|---|---|---|
| 17, 19 | 1.27 | 1.70 | 2.41 | 156 | 173 | 2,875 |
| 7, 7 | 1.26 | 1.65 | 2.23 | 43 | 191 | 7 |
| 0, 0 | 1.30 | 1.74 | 2.35 | 28 | 222 | 0 |
| 7, 12 (kept) | 1.20 | 1.60 | 2.28 | 37 | 138 | 0 |
| 7, 7 with 3 shards | 1.28 | 1.73 | 2.33 | 24 | 205 | 0 |
| 12, 7 | 1.24 | 1.64 | 2.35 | 90 | 176 | 579 |
| 17, 19 | 1.23 | 1.62 | 2.37 | 129 | 144 | 1,123 |

## Capacity

`benchmarks.mix --workers 64 --slots 256 --shards 4 --clients 12 --seed 3 --fault none`, one run each:

| Priorities | Arrivals | Offered tasks/s | p50 / p99 | CPU, µs per task |
|---|---|---|---|---|
| Nice 7 | 14 s | 32,665 | 1.21 / 2.28 | 910 |
| Nice 7 | 22 s | 34,977 | 1.32 / 2.42 | 877 |
| Nice 7 | 30 s | 36,084 | 3.66 / 10.8 | 1,001 |
| Nice 6 and 13, on a contended host | 30 s | 36,084 | no report within 90 s | |
| Nice 17 and 19 | 22 s | 34,977 | 1.21 / 2.40 | 865 |
| Nice 17 and 19 | 30 s | 33,513 | 2.12 / 5.32 | 931 |

The limit is the machine: 36,000 tasks/s at 0.9 ms need all 32 cores. In the second row workers took 358 µs
and the store 173 µs. System calls were 22% of busy time and page faults 9%. Past saturation, 10,393 fetches
from live workers failed, and their recomputation added load.

## Nodes from separate commands

The priorities above had no effect on capped links, which is the main job's stand-in. There each node has its own `caravel store` or `caravel worker`,
and so its own session. Autogroup scheduling gave all 131 sessions equal shares. An operator who runs both commands on one machine had the same fault.

The sign was a median commit of 101 ms while all three replicas together used 0.55 cores. `/proc/PID/schedstat` then showed that the leader
ran for 35% of the time and **waited for a CPU for 60%**. Earlier entries had put such runs down to a saturated or busy host.

```sh
benchmarks/isolated python -m benchmarks.mix --workers 128 --link-mbit 500 --scale 0.05 --rate 1920 --duration 15 --seed 1002
```

These 26 runs offer 107% of the slots, and the ideal is 1.06 / 2.71. One measurement per row on 30 cores, in this order. The host's steal time differs, and favors the later rows.

| Sessions | Steal time | Leader waits | Median commit, ms | Client, ms per run | Small runs' p99 | p50 / p99 |
|---|---|---|---|---|---|---|
| Equal (24dd90e) | 8-19% | 60-65% | 86 | 1,204 | 4.67 | 3.69 / 7.72 |
| Each worker's at nice 12, with its executors | 0-6% | 10-23% | 14 | 159 | 2.09 | 2.33 / 7.88 |
| One for all nodes | 0-3% | 19-20% | 11 | 190 | 1.65 | 1.98 / 3.86 |
| Equal (33d0752, with [fewer spawners](idle-memory.md)) | 0-4% | 40-60% | 26 | 481 | 2.17 | 2.20 / 4.35 |
| **The same, and each fork server's at nice 12** | 0%, later 29% | 16-24%, later 48% | 14 | 175 | 1.51 | 2.07 / 3.41 |

- A worker that shares its executors' session waits behind other workers' executors. Fetches took 508 ms per run, against 179 in the last row.
- One session works only if one shell starts every node, and would leave tasks that shell's terminal.
- So the fork server of `caravel worker` has its own session. Its cost: other programs' sessions now outweigh tasks by 15 to 1, as they already did without autogroup scheduling.
- A local cluster keeps one session, in which niceness already works. A first version separated its executors too. On 250 workers, two alternating pairs had
  1.26 / 2.66 and 1.25 / 2.35 with that, and 1.30 / 2.92 and 1.23 / 2.51 without. That is within the noise, and not worth tasks that wait for the user's other programs.

The kernel accepts one unprivileged change of a session's niceness per 100 ms, so the launcher repeats a refused one. 128 launchers need 13 s.

**A worker machine now imports NumPy's template as it starts,** as a local cluster imports its caller's packages. A first task that arrives
2.5 s after `caravel worker` took 26, 24 and 30 ms, against 128, 111 and 151, alternating.
