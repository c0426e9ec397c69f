# Runs of 2,000,000 tasks, and fairness between runs

## Problem

A run was one log entry, one offer, one encoding for each snapshot, and one history row. Beside a run of 250,000 trivial tasks, another user's run of one task waited for up to 4.4 s,
where it takes 0.012 s. Its six slowest samples fell on the submission (0.8 s), the hints and the first offer (2.7 s), the run's backlog of commits (4.4 s), and snapshots and the end (0.9 to 1.7 s).
[largest-runs.md](largest-runs.md) had only stopped the elections that this caused.

## Design

1. **Slices.** `SlicedCall` runs an ordinary function on a thread that alternates strictly with the event loop, 3 ms at a time. A loop gains `iterate_in_slices`, and no signature changes.
   zlib and `bytes.join` release the GIL, so they run beside the loop.
2. **Staged submissions.** The client compresses the plan's columns by byte position: 113 MB become 2.7 MB. The leader logs that in parts of 1 MiB, between other commands. Each replica builds the run
   as a function of the log, and one small entry saves it. A follower that is not done postpones that entry, and goes on acknowledging. Retries and `reuse=` take the same path.
3. **Deferred tasks.** Roots, and the readers of a wide fan-out, become ready 4,096 at a time. The cursors are in the record. The leader logs `AdvanceRun` while the run has under 32 ready tasks per slot.
   That also bounds the offers, the workers' queues, and the work of a worker's release.
4. **Columns.** The six per-task lists are a subclass of `list`. It copies a segment on write during a snapshot, is hidden from the garbage collector, and frees its items in steps.
5. **Late archives.** The history has a finished run's state at once. Its result and archive are built in slices, and readers and the file's writer wait for them.
6. **Windows.** A run has a bounded cost of commands in flight, and the rest wait in its own queue.
7. **Limits.** An edge set counts once. Outputs and returned graphs keep the earlier limit of 250,000, since a result is one reply, and a returned task is several objects.

## Options

| Option | Verdict |
|---|---|
| Packed columns in place of `OutputReference` and `Commit` objects | Not built. It would save most of the 800 bytes per task, but about 200 places read those objects, and no stall needed it. Only the encoding has segments. |
| Free-running threads | Tried earlier (bugs/K76). The loop waits a switch interval for the GIL after each system call, and live state would need locks. |
| Generators for the slices | Not built. Each function between the entry point and a loop would need a second form. |
| `fork` for snapshots | Not built. The process has threads, and copying page tables is itself linear. |
| Opening the run by index ranges, with lazy counters | Not built. A model that all tasks read would still make the whole open range ready at once, and a narrow range would starve stencils. |
| One large entry for a packed plan | A copy costs 1 ms per MB here, in page faults, and a retry's archive has tens of MB. |

**The window.** Single runs with 100,000 trivial tasks on 8 workers, all on four cores of a machine with a load average of 60 to 80:

| Commands in flight | The large run, s | Slowest small run, s |
|---|---|---|
| No bound | 7.6 | 2.06 |
| 512 | 9.6 | 0.54 |
| 128 | 14.4 | 0.22 |

No fixed value is right, since the throughput is the window divided by the round trip. So it moves between 128 and 1,024: it shrinks by a quarter when a command takes 20 ms longer than twice the fastest one,
and only while another run has had commands. The first row also shows that the other mechanisms alone do not help a small run.

## Measurements

All nodes and the client shared four cores. "Saturated" means that other tests ran on them too, and a Python loop took two to three times as long as otherwise.

**Beside 250,000 trivial tasks,** on 8 workers, with those cores otherwise idle. The runs alternated:

| | Before | After |
|---|---|---|
| Slowest run of one task, s | 4.47, 4.03 | 0.31, 0.31, 0.28 |
| The large run, s | 8.7, 9.4 | 11.7, 12.2, 14.7 |

So the large run pays a third or more while it shares its shard. On saturated cores the slowest small run still took 1.9 s: a trace showed that workers needed 0.23 s for 17 ms of CPU.
Alone, 60,000 tasks took 4.9, 4.0 and 5.0 s, against 4.1, 4.4 and 4.0 s before.

At first, windows began at 128 tasks and segments at 4,096. Twelve concurrent runs of 3,000 tasks then took 2.5 to 2.9 s in place of 1.9 to 2.6 s, and on an idle machine a fan-out of 5,000 took 0.55 to 0.76 s in place of 0.42 to 0.50 s.
Both now begin above 8,192, which covers the mix. So a smaller run can still queue all its commits ahead of another run's.

**2,000,000 tasks,** by `python -m benchmarks.large_runs`, once, on saturated cores. The blocks are from `experiments/large-runs/sitecustomize.py`.

| Step | Duration, s | Longest block of a replica, ms of CPU | Slowest small run, s |
|---|---|---|---|
| Binding the nodes | 15 | | 0.14 |
| `submit` | 46 | Under 40 | 0.16 |
| The first 70% of the tasks, with snapshots | 169 | 75 | 1.9 |
| A transfer of leadership, and the next 15% | 41 | 44 | 3.0 |
| A killed worker, and the next 10% | 24 | 54 | 0.9 |
| The end and the archiving | 27 | 64 | 1.6 |
| `list_tasks` | 44 | 94 | 0.17 |
| `retry`, until its result is archived | 103 | 124 | 0.7 |
| Deleting both | 3 | 113 | 0.6 |

The goal was 50 ms. The longest blocks included `malloc_trim` after a record was freed, the shrinking of the history file, the growth of the dict of reused tasks, and an offer of 4,096 tasks within a busy iteration of the loop.
No election occurred except the requested one.

A second run, with yet more other work on the cores, was worse: small runs took up to 8.4 s, in each step after the submission. The leader suspected a starved worker, and its release
with the offer of its thousands of tasks blocked the leader for 204 ms. Until the archiving no other block passed 150 ms, so the rest of those waits was on the workers or the shared disk. It was not traced.
That run also had a `gc.collect()` after each archiving, to free the leader's record sooner. It took 0.28 s, since a column's finalizer makes the collector track it again, and it is removed.

**The continent,** scaled to 32 slots: 15,500 tasks of 0.1 s and 1 MB, with 20 transpositions of 126 x 126, beside small runs at 20% load. Both runs had the right result.

| Cores | Its slowdown on the free slots, with building and submitting | Slowest of about 17 small runs' slowdowns |
|---|---|---|
| Otherwise mostly idle | 1.20 | 1.25 |
| Saturated | 1.83 | 1.82 |

At full size, its 1,002,858 tasks and 20,000,000 pieces were accepted, and no replica was blocked for 40 ms until the run was cancelled after 390 commits. It has not run to its end.
The client took 355 s on saturated cores, where the whole run should take 63 s on 250 workers. So its slowdown will be far above 1.5 until the client needs no node for each piece. [continent.md](continent.md) continues this.

## What stands in the way

- The client's objects for each piece of an exchange (bugs/N821), and the steps of bugs/N820.
- A run has one leader, which takes 40 to 100 µs per task. The continent's 16,000 tasks/s and 20,000,000 pieces would need about one whole core of it, or more.
- A read of a finished run decodes all of it, although the segments are independent.

## Wrong guesses

- That a run's blobs could move to the history at any time, since only the union counts. Pipelines read the active ones alone (bugs/N822).
- That only the store reads when a task became ready. The history check of P3 failed on a deferred task's later index, so that is now the index of its last input's commit.
- That a first test had hung. The machine had become five times slower, so the probe now counts CPU time.
