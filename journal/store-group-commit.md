# Group commit, and the cost of one commit

## Problem

Every task costs one replicated commit, and a shard leader is one Python thread. The goal was
50,000 commits/s per shard. **It was not reached: a shard sustains about 20,000.**

All figures are rough. Other work shared the 32-vCPU machine (load average 8 or more), and the
interpreter was CPython 3.11.7 configured without `--enable-optimizations`.

## Batching policy

A command that finds no entry in flight is proposed at the end of its loop iteration. Otherwise it
waits for that entry, unless enough commands are queued to start another.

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

## Chosen by reasoning, not measured

- The leader applies the objects that it proposed instead of decoding its own entry.
- A snapshot encodes runs in 2 ms slices, and encodes a run early if a command is about to change it.
- Worker silence is counted in 0.1 s ticks of the leader's loop, so a stall of the leader is one tick.
- During an election a redirect waits up to 0.5 s for the winner, to avoid a reconnection storm.
- A link to a silent leader probes the other replicas and keeps its connection. Closing it would make
  a leader that is only busy release the worker's tasks.
- Admission lets a user hold no more than is still free. This needs no per-user quota, and leaves
  room for light users.
