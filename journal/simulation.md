# Deterministic simulation

## Problem

The consensus rules and the ownership protocol are our own. Their failures need interleavings that a
test on real processes meets rarely and cannot replay.

## Design

`tests/simulation` has two scenarios. A seed fixes the replica count (1, 3 or 5), the latencies, the
enabled faults and their rates, the graphs and the interleaving.

    python -m tests.simulation system --seed-count 100000
    python -m tests.simulation raft --first-seed 1234 --seed-count 1

| | Production code | Modeled |
|---|---|---|
| `raft` | core, log, quorums, WAL format, recovery and marker logic | the asyncio driver, files, snapshot transfer |
| `system` adds | shard state and its snapshots, run table, blob ledger, command batcher, worker gateway, offers, worker scheduler | SQLite history, blob files, sweep and repair, leader link, overlay, data transfer, executors, client |

Faults: message loss, duplication and delays of seconds; one-way partitions; pauses; crashes between
any two disk operations, also during recovery; power loss with torn writes; wiped, rolled-back and
bit-flipped disks; a replaced machine that returns; killed, paused and drained workers; dropped
outputs; nondeterministic, flaky, failing and worker-killing functions; blob collection that races
with uploads.

Raft's safety properties are checked after each step of a replica. P1 to P4 are checked at each
applied entry and each task start, under partitions too (P5). A seed with no worker fault and no
suspicion must execute each function exactly once, retries aside. After the faults stop, every run
must finish, every replica must catch up, and every worker must free its slots.

## Bugs found

| Bug | Symptom | Fix |
|---|---|---|
| Two full workers with one neighbor each forwarded a range of tasks to each other without end. Forwarding stopped only for small ranges, and one neighbor cannot split a range. | a message storm, in 2 of the first 600 seeds | past the forward limit, such a worker keeps a part |
| After a leader change, a repeated commit listed successors that the worker was already claiming. It delegated them, and then a peer ran them too. | two executions with no suspicion, in 1 of the first 600 seeds and none of the next 6,000 | tickets of held tasks are dropped |

Both have cases in `tests/unit/test_placement_regressions.py`, because a seed stops reproducing a bug
as soon as the code draws one more random number. One bug in `raft/`,
heartbeats stuck behind a large entry, was out of the simulator's sight: the fake network has no
bandwidth ([store-consensus.md](store-consensus.md)).

One check was wrong. It required that only a worker-killing function fails a run with `worker_loss`,
and 3 of 24,000 seeds broke it. In the two that were traced, injected faults killed the task's worker
at least nine times, four of them while it ran alone. No system can tell that from a task that kills
its worker. The check now keeps its own count, and allows the failure only if injected faults alone
reached `MAX_ISOLATED_LOSS_COUNT`.

A run of 90,000 seeds found two more cases, in one seed each:

- **Recovery did not sync the WAL before appending.** A process crashed with a record in the page
  cache. Its successor read that record and appended another, so two records were unsynced. A power
  loss kept the second and tore the first, which the next recovery took for corruption. With two of
  five disks really damaged, the shard stalled for good. Recovery now syncs both files first;
  `test_power_loss_after_a_process_crash_is_no_corruption` fails without that.
- **The `worker_loss` check ran too late.** It ran when the run ended, 1.4 s after the task had failed,
  and by then one of the four lost workers had returned. It now runs in the entry that records the
  failure.

## Can the checks fail?

Seeded bugs (`tests/simulation/seeded_bugs.py`), and the seeds out of 1,000 that report each:

| Bug | Seeds |
|---|---|
| an acknowledgement before the sync | 693 |
| an unverified replica's vote counted | 42 |
| the continuity marker ignored | 3 |
| a read without a quorum | 26 |
| a counter decremented twice | 204 |
| a restore's digest not checked | 102 |
| stale blob receipts accepted | 29 |
| a claim's epoch not compared | 64 |

The early acknowledgement was first caught by 3 of 2,000 seeds, since a commit had to be really lost.
Aiming faults at the holders of a fresh commit did not help (3 of 2,000 again). Checking the cause
did: a majority must have synced an entry when it commits. Counting a superseded nonce is caught by
only 2 of 2,000 seeds, so it has a scripted case instead.

## Long runs

| Scenario | Seeds | Violations |
|---|---|---|
| `raft`, before keep-alives were added | 10,000 | 0 |
| `system`, with both placement fixes | 25,000 | 0 |
| `system`, `b38a2a9` | 90,000 | 2, described above |
| `system`, `33931f2`, with both fixed | 100,000 | 0 |
| `raft`, `33931f2` | 100,000 | 0 |
| `system`, `deccdd5`, other seeds | 100,000 | 0 |
