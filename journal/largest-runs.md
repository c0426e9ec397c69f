# Runs at the size limits, without elections

## Problem

A complete reuse of 240,000 tasks made its shard change leader. `python -m benchmarks.largest_runs` showed that a plain
run of 250,000 independent tasks did too. A run is added by one log entry, and the event loop that applies it also sends
the heartbeats. Followers campaign after 0.6 to 1.2 s of silence. They apply the entry later than the leader, which in
turn steps down after 0.9 s without their replies.

## Options

| Option | Verdict |
|---|---|
| Make the entry cheaper | Not built. A slower machine would fail again. |
| Split the entry, or apply it in slices | Not built. Readers and snapshots would see half a run. Offers, retries and task listings are also linear in the run. |
| Publish the commit index first, so that all replicas stall together | Not built. Only the leader builds offers. |
| A longer election timeout | Every real failover would take longer. |
| Send heartbeats from a CPU-time signal | Not built. It would re-enter the TLS transport. |
| **A thread reports that the event loop is computing** | Chosen. It covers every long computation that releases the GIL. |

The thread has its own connection to each peer. It sends a notice when the loop has run no timer for 0.15 s *and* the
process has used CPU. So a paused, partitioned or disk-blocked replica is replaced as fast as before, and one in an
infinite loop after 10 s. A notice only restarts timeouts, on which no commit, read or vote depends. The simulator does
not model the notices; `tests/integration/test_raft_processes.py` tests them on real processes.

## Result

Three alternating runs on an idle 8-core VM, with 250,000 tasks. The stalls are near the election timeout, so the fault was
intermittent.

| Run | Elections before | After | Longest status request after, s |
|---|---|---|---|
| Independent tasks | 1, 0, 0 | 0, 0, 0 | 0.68, 0.89, 0.57 |
| Chains of three | 0, 0, 0 | 0, 0, 0 | 1.00, 0.37, 0.79 |
| A complete reuse of those | 2, 0, 0 | 0, 0, 0 | 1.21, 0.96, 1.06 |

The shard still stalls for that time, and its other runs wait. A single C call that holds the GIL for longer than the
election timeout would still cause an election; none did in these runs. On a loaded machine, one run of all four cases,
including 250,000 tasks with 7 inputs each, had no election and a longest stall of 3.4 s.
