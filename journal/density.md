# Where a dense machine's CPU time goes

The goals for one 32-core machine were 7,500 tasks/s at 3.5 ms of CPU per task with 900 users, and 15,000 at 1.2 ms
with one client. [Cheaper starts](executor-start.md) had left 8.7 to 9.8 ms and 3.8 ms. **Both goals are still missed by
a factor of two or more.** Five changes add up to about 0.5 ms with 900 users, which is within the noise of whole runs.
The scripts are in `experiments/density/`.

## Profile

`profile_mix.py` samples every CPU with `perf`. An idle 32-core VM, scale 0.001, seed 302, 15 s of arrivals with kills,
one run per column, before the changes. 0.2.1 ran its own mix, which has one function and `bytes` payloads, and
started its executors before the measurement. The other two runs also had the stack sampler of `node_profile/`.

| CPU ms per task | 0.2.1 | One user | 900 users |
|---|---|---|---|
| Workers; offered tasks/s | 1,000; 7,106 | 1,000; 7,106 | 250; 3,757 |
| Executor starts; new data connections, per task | | 0.075; 0.24 | 0.35; 0.38 |
| Executors: Python and libraries | 0.24 | 0.85 | 1.23 |
| Executors: page faults | 0.27 | 0.88 | 1.30 |
| Executors: exits | 0 | 0 | 0.77 |
| Executors: other kernel time | 0.08 | 0.10 | 0.16 |
| Spawners, mostly `fork` | 0 | 0.20 | 0.97 |
| Workers | 0.89 | 1.70 | 2.67 |
| Store replicas | 0.38 | 0.46 | 0.78 |
| Clients, blob servers, kernel threads | 0.04 | 0.06 | 0.14 |
| **All** | **1.90** | **4.25** | **8.03** |

| Share of a worker's samples; rows overlap | One user | 900 users |
|---|---|---|
| Opening and accepting data connections | 18% | 15% |
| Reading from them, with the end of the handshake | 10% | 9% |
| Reporting a task's output | 12% | 13% |
| Starting queued tasks | 11% | 9% |
| Starting executors | under 3% | 9% |
| The 50 ms check for tasks that should move | 3% | 7% |

No function has over 7% by itself. py-spy gets too few samples from processes that are 99% idle, so the sampler uses `SIGPROF`.

An executor's steps, from timers around them, with 40 workers on six cores of a busy machine. A task in a hot loop takes
[60 µs](short-task-cost.md).

| µs | First task | Later tasks |
|---|---|---|
| Preparing the function. Half of the later tasks load one, for 870 µs. | 1,190 | 720 |
| Loading arguments | 440 | 140 |
| The function | 450 | 150 |
| Serializing its array | 790 | 290 |
| All steps | 4,060 | 1,750 |

So cold caches cost more than page faults do in later tasks: a third task had 7 faults and took 1.4 ms.

## Floor

`count_ideal_starts.py` gives the ideal scheduler executors that never exit and that any worker can use. It still starts
**0.275 per task** for the arrivals above, against our 0.35. At the goal's size it starts 0.25 in the first minute, and 0.15 over
five minutes if memory is unlimited. A run is only a few tasks deep, and needs an executor for each task that it runs at once.

| At 0.25 starts per task | Starts | The task itself | Sum, ms |
|---|---|---|---|
| A bare fork, small task and exit with NumPy (3.9 ms); a task as in 0.2.1 | 1.0 | 1.9 | 2.9 |
| Today's start in a loop (6.8 ms); a task as in 0.2.1 | 1.7 | 1.9 | 3.6 |

## Each change by itself

"Idle" is `measure_executor.py` on the idle VM, in three alternating runs: a fork, three tasks and an exit. The other rows
are from the six shared cores, whose speed drifted by 15%, so their times are only a guide.

| Change | Before | After | ms per task of the mix |
|---|---|---|---|
| A numeric array's pickle is written without a pickler (idle) | 12.3-12.7 ms, 1,030 faults | 11.3-12.1 ms, 980 | 0.2-0.3 |
| A spawner fills 1 MB of free blocks instead of 5 (idle) | 12.3-12.7 ms | 12.2-12.5 ms | Within the noise |
| The check for moves waits at least the start delay; 64 overloaded workers, two pairs | 23,000-26,000 checks, 5.4-6.8 s | 9,300-9,500, 2.1 s | About 0.2 in overload, else 0 |
| One idle connection per 256 KiB of the memory limit instead of 2 MiB; two pairs | 0.37-0.41 connections per task; worker 2.7-2.9 ms | 0.13; 2.4-2.5 ms | Up to 0.35 |
| Ephemeral keys come from the kernel's generator; both ends of a cold handshake | 830-860 µs | 710-760 µs | 0.04 |

- The array's bytes are unchanged. An array inside a tuple or a dict still goes through the pickler.
- The smaller filling stays because it is 4 MB less heap for the same number of faults.
- One of 500 workers kept 64 connections. The row imitates that with 40 workers that keep 5, or all. The gain comes only once
  a worker has met most peers, which takes minutes at full size: **the runs below do not show it**. A connection takes 16 kB, so 500
  fully connected workers need 4 GB.

## Result

The idle VM, 250 workers, 900 users, 2,991 tasks/s offered for 30 s with kills, alternating. With 70 runs, the last column is the slowest run.

    python experiments/density/profile_mix.py --workers 250 --rate 3200 --duration 30 --seed 302

| | CPU ms per task | Executors' Python | Slowdown p50 | Slowest (ideal 2.8) |
|---|---|---|---|---|
| Before (97ed26e) | 8.82, 7.94, 7.13 | 1.02, 1.11, 1.02 | 2.31, 1.91, 1.61 | 6.8, 5.3, 3.8 |
| After (31260f5) | 6.87, 7.06, 7.60 | 0.90, 0.92, 0.93 | 1.51, 1.59, 1.78 | 3.7, 3.9, 4.2 |

**The ranges overlap, and the third pair is reversed.** The first run had about 1 ms more in page faults, probably from the VM's
[fresh pages](fresh-pages.md). Only the executors' gain is beyond the noise.

With one user, 1,000 workers and 6,611 tasks/s offered for 40 s, one run took 3.24 ms per task: workers 1.43, executors and spawners 1.34, the
store 0.42. Slowdown was 1.23 at p50 and 6.0 at p99, against an ideal 1.57. That run is longer than the profile's, so it spreads
the same 8,000 starts over more tasks. Neither goal's rate was offered.

## Rejected

40 workers with 128 MiB each, seeds 302 and 303. Two runs of each without a change started 0.348-0.351 and 0.341-0.342 executors per task.

| Attempt | Starts per task | Why not |
|---|---|---|
| Evict the executors of finished runs first (`evict-finished-runs-first.patch`) | 0.352, 0.337 | No gain |
| Idle executors get half of the memory limit instead of an eighth | 0.330, 0.328 | 5% for four times the memory |
| Two requests at a time, and drop those no longer needed (`limit-concurrent-starts.patch`) | 0.340, 0.334 | 3%, and slowdown was higher |
| No early start for a task that waits for a slot | 0.343, 0.328 | 3%, and that task would then wait for its executor |
| Warm up the loading of functions in the spawner (`warm-function-load.patch`) | | At most 0.2 of an executor's 14 ms |

## Wrong guesses

- That eviction and early starts caused most starts. The floor is 78% of them.
- That idle timers mattered. Without the check for moves, a worker's periodic timers take 0.1 ms per task.
- That the first task could skip comparing library options. The second task would copy the same pages, so it was not built.
- That the mix's clients never got a spawner. The timers' shared mapping had made the spawners unsafe to fork.

## What explains the miss

Of 7.1 ms with 900 users, about 3.1 are executor starts in spawners and executors: 0.35 per task at 9 ms, against 6.8 in a loop.
Tasks in running executors take 0.7, workers 2.4 and the store 0.7. With free starts the goal would still be missed. With one user, each
part is flat, and the workers alone exceed the goal.

Three larger changes remain, and none was built:

- Immortal objects in templates halve a start's faults, but [need a newer Python and an unsupported write](executor-start.md#python-314).
- Sharing idle executors between a machine's workers could approach the floor, which is 0.7 ms less.
- A small fetch without a connection, as in 0.2.1, would save about 0.5 ms, and give up [forward secrecy](transfer-encryption.md).

[idle-memory.md](idle-memory.md#fewer-spawners) has later runs of this mix. They take 6.0 to 7.5 ms per task.
