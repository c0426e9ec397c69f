# Batches of short tasks

## Problem

No-op throughput stayed near 50,000 tasks/s with 40% of the machine idle. A task cost 378 µs of CPU, and
32 cores allow 320 µs at 100,000 tasks/s. Counters showed why: an executor slept and woke once per
task, and the worker was preempted on every third task. The write to the executor had 36% of a worker's
profile samples. No choice of counts helped (`benchmarks.throughput --runs 320`, one run each):

| Workers x slots, shards | Tasks/s | Executor, µs | Worker | Leaders | Followers |
|---|---|---|---|---|---|
| 16 x 4, 5 | 43,816 | 108 | 119 | 74 | 73 |
| 16 x 8, 5 | 48,789 | 126 | 113 | 67 | 67 |
| 16 x 16, 5 | 49,835 | 147 | 113 | 65 | 67 |
| 28 x 8, 3 | 48,113 | 128 | 135 | 55 | 54 |
| 16 x 8, 3, executors under `SCHED_BATCH` | 51,299 | 108 | 112 | 52 | 52 |

## Design

A slot takes up to 32 queued tasks whose template's last task took under 0.2 ms. The executor runs them
in order and restores its process state after each. Their commits leave together, so the leader's reads
and writes are shared too. Each task still has its own commit, retries and log.

The estimate can be wrong, and no task may then wait behind a long one or run twice. The executor
therefore reads a token from a socket before each further task. After 10 ms the worker reads the
remaining tokens itself and queues those tasks again. A failure, a log line or a large output ends a batch
the same way, and leaves an ordinary single execution. Tasks with a timeout are not batched.

These were rejected by argument, not built:

| Option | Why not |
|---|---|
| Fuse chains in the client | Helps only chains, and merges their retries and timings. |
| A batch without revocation | Tasks that wait for each other would deadlock. |
| One reply per task on the polled connection | Wakes the worker for each task. |

## Result

`benchmarks.throughput --workers 16 --slots 4 --shards 5 --streams 8 --runs 480`, alternating. The host
was busier during the third pair. "After" includes the other changes of the time; a prototype with only
batches gave 100,027 tasks/s when the old code gave 44,000 to 51,000.

| | Tasks/s | Executor, µs | Worker | Leaders | Followers | Client |
|---|---|---|---|---|---|---|
| `43ccbf2` | 61,749; 61,419; 32,512 | 84; 83; 145 | 97; 96; 149 | 57; 56; 84 | 53; 52; 82 | 12; 12; 14 |
| After | 139,454; 147,245; 93,930 | 30; 28; 37 | 44; 42; 58 | 33; 31; 42 | 36; 35; 48 | 12; 11; 15 |

That configuration uses about 20 cores. With 20 x 2 slots, 8 shards and 16 streams, now the benchmark's
defaults, the rate was 122,210 to 130,846 when the configuration above gave 104,990.

## A wrong guess

The state machine looked like the place to start. Alone in a process it takes 8.9 µs per task on a leader
and 6.5 µs on a follower. Removing slices and a comprehension gave 8.1 and 6.2, and `array` copies of the
plan 8.4 and 6.6. Neither was kept. Encoding and compressing a finished run take another 4 µs.
