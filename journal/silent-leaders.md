# Workers that miss a new leader

**Problem.** When a third of the store machines stopped in silence, the active runs of 1,000 workers were delayed by up to 7.3 s. An election takes 0.6 to 1.2 s.

## Cause

A new leader promotes each worker's standby connection. But a worker left its old leader only if a message to it was unanswered, and one without a task of that shard
sends a heartbeat every 9 s. Meanwhile:

- A task that the old leader had delegated to it, without delivering the result, waited. The new leader defers releases while workers keep arriving, for up to 10 s.
- If the arrivals had a gap, it was released, and its outputs were recomputed.

The simulator hid this, since its workers find a new leader within 0.25 s. `experiments/silent-leaders/simulate.py` gives them the link's rules, and has one of 12 shards' view of 400 workers.

## Fix

A promotion makes the worker send its old leader a heartbeat, and it moves after 0.2 s without a reply. Moving at once was rejected: a deposed leader promotes connections too,
and a live leader takes a closed connection for a lost worker.

Nine seeds and 112 or 113 active runs per row. Delays are in seconds, and are 0.15 / 0.5 without a fault.

| The leader stops | Active runs, p50 / maximum: before | After | Workers' return, p50 / maximum: before | After |
|---|---|---|---|---|
| At a fixed time | 0.9 / 2.0 | 0.9 / 2.1 | 4.0 / 9.8 | 1.0 / 1.4 |
| While it logs a delegation | 0.9 / 5.4 | 0.9 / 1.5 | 4.1 / 9.8 | 1.0 / 1.3 |
| With all idle heartbeats in phase | 1.0 / 3.9, and 101 recomputations | 1.0 / 1.7, and none | 7.2 / 9.8 | 1.2 / 1.4 |

The last row is from the script's first version, which started all workers at once. With real processes (`stop_leader.py`, three alternating trials), the last of 16 idle workers returned after 9.7 s each time.
Now it does after 0.9 to 1.7 s.

**Not verified:** that this was the cause of the 7.3 s. The simulation has no blob uploads to the silent replicas and no clients, and the trial was not repeated on separate machines.
[planned-recovery](planned-recovery.md) has the silent loss of workers.
