# Group commit, and the cost of one commit

## Problem

Every task costs one replicated commit, and a shard leader is one Python thread. The goal was
50,000 commits/s per shard. **It was not reached: a shard sustains about 20,000.**

All figures are rough. Other work shared the 32-vCPU machine (load average 8 or more), and the
interpreter was CPython 3.11.7 configured without `--enable-optimizations`.

## Batching policy

In the first design, a command that finds no entry in flight is proposed at the end of its loop
iteration. Otherwise it waits for that entry, unless enough commands are queued to start another.

`python -m benchmarks.shard_throughput --repeats 1 --runs 32`, three alternating runs each. The
variants are constants in `store/leader/batcher.py`.

| Policy | commits/s | Commits per entry | Leader µs per commit |
|---|---|---|---|
| One entry in flight | 16,589; 16,729; 20,438 | 123-125 | 37-46 |
| Another entry at 128 commands (chosen) | 17,232; 20,274; 21,920 | 96-101 | 35-44 |
| Another entry at 8 commands | 16,420; 18,830; 19,948 | 21-22 | 38-49 |

The ranges overlap. The chosen policy has the best median, but the result is mainly that the cost is
per command, not per entry. With 96 concurrent runs it gave 18,509 to 27,575 commits/s. With real
workers and no-op tasks on one shard, the leader used 33-35 µs per task and each follower about 20.

## Where the time goes

The steps by themselves, in one process, in µs per commit:

| Concurrent runs | Encode entry | Decode entry | Apply | Encode results |
|---|---|---|---|---|
| 4 | 0.3 | 0.8-1.1 | 7.8-9.7 | 0.5-0.7 |
| 96 | 0.2-0.3 | 1.1-1.6 | 11.9-16.0 | 1.3-2.2 |

The same instructions cost over half as much again with a larger working set, and `perf` shows
trivial functions near the top (struct deallocation 5.7%, `_PyObject_Malloc` 5.7%, `memory_item`
2.8%). That suggests cache misses; hardware counters were not read. The kernel takes 13%, zlib 1.2%
and SQLite 0.2%, so the guess that archiving to SQLite would matter was wrong.

| Attempt | Apply, 96 runs | Unchanged code, same period | Verdict |
|---|---|---|---|
| glibc malloc with transparent huge pages | 14.6-18.0 | 11.9-16.0 | No gain |
| `array` copies of the plan instead of memoryviews | 11.3-16.0 | 13.2-17.9 | Within noise |
| Each commit record packed into one `bytes` | 8.8-15.3 | 13.2-17.9 | Possibly 15%; unconfirmed |
| Both of the last two | 12.3-16.7 | 13.2-17.9 | Within noise |

None was adopted. The patches are in `experiments/store-group-commit/`; the packed records deserve
another measurement on an idle machine. Throughput beyond one leader's comes from more shards.

## Short tasks with chunks of a few hundred kB

A rolling window in Dask has 3,081 tasks of 1 to 6 ms, with outputs of 30 to 250 kB. On two workers of one slot it took 3.2 to 4.9 times the CPU time of Dask's threads, a third of that in the store.
Nearly every commit had its own round, for two reasons. An output above 64 KiB never waited for the backlog interval, and its slot waited whenever one earlier commit was open.
Now outputs of up to 512 KiB share rounds, and a slot waits only behind 4 MiB of uncommitted outputs. Each needs the other, so they were timed together, alternately, on an idle 32-core VM:

| | Before | With 2 MiB, four runs | Before | With 4 MiB (chosen), three runs |
|---|---|---|---|---|
| CPU time over that of Dask's threads | 3.2-4.9 | 2.6-3.3 | 3.3-3.8 | 2.5; 2.5; 3.1 |
| Duration, s | 4.1-6.3 | 3.4-3.8 | 4.0-5.0 | 3.1; 3.2; 3.9 |
| The three replicas' CPU time, s | 4.1-5.8 | 2.3-2.8 | | |

On a later commit, three runs had 3.0, 3.3 and 2.7, so the aim of 3 is met in about half of the runs. [Fused branches](fused-branches.md) later halved the task count.
Five other Dask workloads, a fan-out and a join of 1 MB arrays did not change beyond their noise, which was up to 60%. My first guess was the leader's busy polling, and disabling that for wide runs changed nothing.

## Fewer rounds below saturation

The tests above saturate a shard, so its entries are large. At peak (15,000 tasks/s on 2 shards) they
are small, and leaders cost 150 µs and followers 120 µs per task. The goal was half. **That was not
shown:** followers gained 10 to 15%, and leaders nothing measurable.

1. **Round interval.** A round starts no sooner after the previous one than 3% of the shortest queued
   task's duration, and waits 5 ms at most. A lone no-op chain never waits.
2. **Deferred application.** A follower applies entries after its acknowledgement, in groups of 16
   entries or 32 KiB, or at its next 50 ms tick.
3. **Backlog interval.** Short tasks wait 20 µs per ready task of their runs, also 5 ms at most.

The variants, the command and the caveats are in [scheduling-variants.md](scheduling-variants.md). At
its 2,500 tasks/s on one shard, every cost per task is higher than at peak.

| Variant | Leader, µs per task | Both followers | Commit time on the critical path, ms |
|---|---|---|---|
| `entry-per-command` (syncs are still shared) | 354 | 417 | 29 |
| Neither 1 nor 2 | 269 | 267 | 229 (starved of CPU) |
| Only 1 (`eager-followers`) | 274 | 262 | 73 |
| Only 2 (`no-round-interval`) | 266 | 256 | 222 (starved of CPU) |
| 1 and 2, two runs | 269; 277 | 224; 235 | 33; 30 |
| 1 and 2, later commit | 246 | 203 | 26 |
| `round-interval-20ms`, later commit | 203 | 126 | 86 |
| `sleeping-leader` | not measured | | |

A starved machine makes rounds longer by itself, which hides the gain. One pair of 12 s runs gave 314
and 340 µs without change 1, and 281 and 272 µs with it. An interval of 20 ms saves more, but p50
slowdown was 1.09 instead of 1.05.

The guess that rounds dominate was wrong for the leader. After change 1, 38% of its time is system
calls, mostly to read and answer each worker's message, and about a third of its interpreter time is
`apply_batch`. A follower spends 70% of its interpreter time there.

## No-op throughput

The target is 100,000 tasks/s. **These changes reached 49,008**;
[batches of short tasks](short-task-batches.md) later met it.

A profile showed about 20 tasks per round on 16 slots, although a thousand tasks were ready. A worker
reserves a slot for the successor of its most urgent task, so at the end of each stage all its slots
waited for a round. Change 4 makes no reservation when the next task's run has tasks under 1 ms.

`run_variant.py VARIANT benchmarks.throughput --shards 1 --workers 2 --slots 4 --clients 1 --streams 8
--runs 24 --repeats 1`, two alternating runs. The load average was about 270 for the first figure of the
first three rows, and about 100 otherwise.

| Variant | tasks/s | Leader, µs per task | Both followers |
|---|---|---|---|
| Neither 3 nor 4 | 5,202; 7,879 | 90; 83 | 98; 84 |
| Only 3 (`always-reserve`) | 6,163; 5,030 | 90; 107 | 99; 112 |
| Only 4 (`no-backlog-interval`) | 7,288; 11,989 | 79; 68 | 85; 78 |
| Both | 10,438; 12,701 | 66; 62 | 69; 66 |

Change 3 gains nothing without change 4, because a longer round then idles the slots for longer.

`python -m benchmarks.throughput --runs 320 --repeats 1` (5 shards, 16 x 4 slots) beside about 4 cores of
other work gave 38,156 tasks/s in the warm-up and then 49,008. A task cost 332 µs: worker 110, executor 86,
leaders 63, followers 60, client 13. At that cost 32 fully used cores allow 96,000 tasks/s, and about a
third of them were idle. Beside 11 or more busy cores, `--workers 20` gave 33,876 to 43,249. No run
had the machine to itself.

## Chosen by reasoning, not measured

- The leader applies the objects that it proposed instead of decoding its own entry.
- A snapshot encodes runs in 2 ms slices, and encodes a run early if a command is about to change it.
- Worker silence is counted in 0.1 s ticks of the leader's loop, so a stall of the leader is one tick.
- During an election a redirect waits up to 0.5 s for the winner, to avoid a reconnection storm.
- A link to a silent leader probes the other replicas and keeps its connection. Closing it would make
  a leader that is only busy release the worker's tasks.
- Admission lets a user hold no more than is still free. This needs no per-user quota, and leaves
  room for light users.
