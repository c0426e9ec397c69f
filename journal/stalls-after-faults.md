# Stalls after faults

An independent check of 0.3.0, with 8,318 runs under 728 faults, found no wrong result, but seven ways in which a fault stalled a sound
run. Our own checks had missed all of them, because they asked only whether a run ends.

This entry was written afterwards, from the commits. The figures of 0.3.0 are that check's. The options that were tried before each fix
were not recorded, and the fixes were not timed one by one. The check's five reproducers pass on 4e10ef3.

| Case | In 0.3.0 | Cause | Fix |
|---|---|---|---|
| Four workers each pause for 3 s during a fold of 10 s | 89 s, or unfinished after 150 s | A lost notice, a lost commit race or a new holder left an output in its worker's budget, until the run was serial | Heartbeats list the outputs that a budget counts, and the shard names those that it need not (022b227) |
| The holder of a 30 s chain's end pauses for 3 s | 30 s lost | A restore was never cancelled | Any worker with the bytes adopts them. The store ends the restores that have not started, and in turn their inputs' (022b227) |
| A task's earlier workers were paused, and its present one is killed | 35 s | The backoff for wrong suspicions applied to a dead owner | A closed connection waives it, unless a worker that closed its connection has since finished this task (e74b0d8) |
| A keyed `submit` of a large literal, with a cluster file from before two replacements | The upload fails | It used the file's addresses | It learns the shard's addresses first (f14d6b7) |
| A run is deleted during `result(timeout=5)` | The wrong error after 30 s | The download was retried | A deletion ends it (f14d6b7) |
| One blob process is paused | 2.6 s more | A large upload waited 25 ms per MB for progress | The writer pings the replicas, and passes over a silent one (162fbbb) |
| Relays form a cycle (found by reading) | An 8 s timeout | Two holders of one output each keep a tree | A reader waits only for a relay of smaller depth, so the timeout is gone (e36f696) |

The first two may have caused the run of 114 s and the commit of 57 s in [whole-peak.md](whole-peak.md). That is not proved.

Cancelling needs the store to know which restores have started, so a restore now claims its start. That costs it one log round, which
[a chain avoids](immediate-restores.md).

## Bounds instead of "it ends"

- **Simulator** (`recovery_bounds.py`): once faults stop, a run ends within a settling time plus twice Graham's bound on its remaining
  work, which includes the lineage of lost inputs. No budget counts a freed output for over 6 s, and idle workers hold nothing. Two tests
  put the first two faults back, and show that the bounds catch them.
- **Fault harness** (`time_bound.py`, d066f8e): no run goes on without a fault for longer than 10 s plus three times its total work.
