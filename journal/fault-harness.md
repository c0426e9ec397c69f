# The black-box fault harness

## Problem

The simulator runs the sans-I/O cores. It does not run sockets, SQLite, threads, executors, the data
plane or the client. The promises needed a check from outside, on real processes and on any cluster,
written independently of the code under test.

## Design

| Question | Choice | Alternative, and why not (none was built) |
|---|---|---|
| What is the right result of a nondeterministic run? | Each output has a token that hashes its inputs' tokens, and the nonce of every nondeterministic ancestor. The checker recomputes all tokens from the nonces in the result. Two nonces of one task prove two visible outputs. | `run_sequential` covers only deterministic runs, shares code with the engine, and regenerates every payload. |
| What did losing executions read? | Each execution appends its input digests to a file of its machine. | Provenance alone omits executions that never commit, and cancelled runs. |
| Order of status reads | Request intervals on the monotonic clock, compared only within one boot ID. | Unix time would report clock skew as a violation. |
| A fault at one exact step | `sitecustomize` patches the launcher, and the worker signals itself at the failpoint. | A random kill rarely hits the microseconds between a return and its commit. Hooks would be in product code. |
| Partitions | One anonymous network namespace per host, with an nftables drop on input. | Port rules on loopback cannot tell which node sent a packet. A drop on output gives the sender an error. |
| A long history | The checker partitions records by run into temporary files of 32 MiB. | All records of an hour in memory. |

Every task has `retries=0`, so a fault that spends a retry fails a run. Targeted partition and failpoint
tests require completion while the fault lasts, not only after it.

## Bugs

| Bug | Found by | Fix |
|---|---|---|
| One flipped bit in an index of `history.sqlite` returned **another run's result**, or reported a saved run as missing. It needs damage under a running replica, or a file over 128 MiB, which is not checked at startup. | Reading the code, then `test_file_corruption.py`. Random damage under a running leader had not hit it. | The row's digest covers its run ID, and a miss is confirmed by a second index. |
| Damage to the header or schema of either SQLite file raised `UnicodeDecodeError`, "no such column", "unsupported file format" or a version error. None counted as corruption, so the replica never repaired itself. | The same test | Shared classification, a schema comparison at startup, and a second copy of the version. |
| A leader with a full disk refused all new runs although two replicas had space. | `test_completely_full_disk_loses_nothing[leader]` | It transfers leadership, at most once in 5 s. |
| A failed `fsync` or a corrupt history logged a traceback. Corruption had the exit code of a software error. | The traceback check, in three disk tests | One log line and `EX_IOERR`. |
| A small run on a full cluster took up to 12 times its idle time. The limit is 2. | The small-run test gave exactly 2.00, which prompted other shapes. | Below |

### A small run on a full cluster

While a task's commit was in flight, its slot went to the large run, so every step waited for one of
that run's tasks. Two changes apply to a task whose deadline is 5 s ahead of the queue: its slot is kept
for its successor, and its fan-out is spread over full workers instead of queueing in ranges.

Slowdown of a 30-task run on 4 workers of 4 slots, as the range of 3 runs (6 for "slot kept"). The
machine had other load, so the figures are rough. Layers and fork-join tasks take 0.4 s, chain tasks 0.05 s.

| Large run's tasks | Shape | Before | Slot kept | Also spread |
|---|---|---|---|---|
| 0.4 s | chain | 7.5-7.6 | 1.0-1.2 | 1.2 |
| | 5 layers of 6 | 1.9-2.2 | 1.6-1.9 | 1.7-1.8 |
| | fork-join | 1.4-1.7 | 1.2-1.5 | 1.2-1.5 |
| 0.05-0.8 s | chain | 2.9-3.1 | 1.0-1.1 | 1.1 |
| | 5 layers of 6 | 1.8-1.9 | 1.6-1.8 | 1.4-1.6 |
| | fork-join | 1.4-1.5 | 1.2-1.5 | 1.2-1.3 |
| 1-3 s | chain | 9.8-11.8 | 1.0-1.5 | 1.1-1.7 |
| | 5 layers of 6 | 3.1-3.4 | 2.3-3.6 | **2.1-2.9** |
| | fork-join | 2.2-3.2 | 1.9-2.9 | **1.7-2.6** |

The limit is still missed when the large run's tasks are several times longer than the small run's.
Tasks are not preempted, so a step that widens waits for one of them to end.

The test first measured time as the number of the large run's commits. Those come in rounds of 16,
which is an error of up to 0.2 in the slowdown. It now sums each task's overlap with the small run. The
limit and the workload are unchanged. With the first measure, the layers exceeded 2 in 1 of 12 runs with
the slot kept, and in 0 of 36 with both changes. The limit is now tested on the fake clock
([final-check.md](final-check.md)).

## Seeded bugs

Each scenario runs with and without its bug, and only the seeded variant may report a violation.

| Bug | Scenario | Reported |
|---|---|---|
| Double decrement | A paused worker repeats a commit while the join waits for two other inputs | P3 |
| Acknowledgement before `fsync` | Unsynced writes stay in the process, and all replicas lose power | P1 |
| Unchecked restore digest | A nondeterministic output is lost between its two readers | P2 |
| Read without a quorum | A client reaches a deposed leader whose quorum timer never fires | P4 |
| Unverified replica counted | An empty and an outdated replica start without the current one | P1 |

The last bug first counted the replica in elections only. The shard then served nothing, and the test
had to wait out a 120 s timeout. Counting it in every quorum loses the run at once.

## Random campaigns

The guess was that overlapping random faults would find the bugs. They found none: every bug above came
from a targeted test. These ran on one loaded machine.

| Workers | Options | Faults | Runs | Violations | Slowest run |
|---|---|---|---|---|---|
| 10 | 2 shards, partitions | 170 | 920 | 0 | 52 s |
| 6 | 5 replicas, scale 8, 16 MB of memory | 120 | 859 | 0 | 10 s |
| 6 | frequent maintenance | 70 | 739 | 0 | 14 s |
| 6 | frequent maintenance, partitions, operations | 50 | 1,161 | 0 | 7 s |
| 24 | 2 shards, frequent maintenance | 80 | 1,702 | 0 | 20 s |
| 8 | 2 shards, frequent maintenance, partitions | 60 | 507 | 0 | 15 s |

During the 52 s run, store faults and partitions followed each other without a gap.

## A count stood in for a timeout

`test_run_survives_a_pause_of_a_holder` failed once in a whole-suite run. A run failed at its fourth
mismatched restore of an output, on the assumption that those are 2 s apart. That holds for one reader, and
several readers spend the count together. The same scenario on 48 clusters at once failed 10 times, 5 to 7 s
into a pause of 8 s. A run now fails only if 12 s have also passed since the first mismatch, and all 48
completed. The test is unchanged. The timeout travels in the command, so older logs replay as they did.
