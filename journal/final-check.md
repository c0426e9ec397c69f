# Final independent check

Done by a reviewer who wrote neither the system nor the changes reviewed here.

## Three changes to fault tests

**The small-run test's time measure (d5b536a): more exact than before, but not deterministic. Replaced.**
The large run's tasks sleep, so their overlap with the small run is close to wall time. The small run
waits for a commit and a claim at each step, so a slow disk or CPU raised its measured slowdown.

`tests/simulation/test_fair_sharing.py` runs the production scheduler, shard and Raft on the fake clock.
The graphs, the 4 workers of 4 slots and the limit of 2 are unchanged, and each shape has 10 seeds
instead of one sample. Mean latencies are 5 ms per sync, 0.5 ms per message and 2 ms per fetch.

| Shape | Slowdown | With one mechanism removed |
|---|---|---|
| 5 layers of 6 | 1.77-1.97, 3 seeds above 1.9 | fan-out not spread: 1.77-1.99, 8 seeds above 1.9 |
| chain | 1.16-1.17 | slot not kept: 4.24 (one seed) |
| fork-join | 1.45-1.47 | |

The layers are within 2% of the limit on some seeds, so random failures were to be expected with real
processes. The limit alone does not detect the loss of spreading, so each mechanism has its own test.
The simulator models executors and transfers, so their real overhead is no longer bounded by this test.
The test with real processes still checks the promises, and that the small run ends before the large one.
200 system seeds give identical counters before and after the change to the simulator's setup.

**The replacement (2711542): accepted by a second reviewer, who did not write it.** It is as strict for
scheduling: the graphs, task durations, 16 slots, 80 warm-up commits and limit of 2 are the same, and its
32 tests pass, including one in which the chain exceeds the limit without slot reservation. It is weaker
end to end: latencies are modeled and the client is bypassed, so a regression in real executor, transfer
or disk overhead cannot fail this limit.

**`tests/simulation/promises.py` (33931f2): accepted.** The conditions are unchanged, and are evaluated
on the state in which the store decided. The only histories newly accepted are those in which a lost
worker returned after that decision. It is stricter in two cases: a worker lost after the failure can no
longer justify it, and a cancellation can no longer overwrite an unjustified failure before the check.

**`vars(wal_file).get("unsynced_writes")` (5ca0007): accepted.** It only changes a sync before the first
write, which raised `AttributeError` in the patch itself. Every write is still buffered until its sync,
and lost on SIGKILL.

## Faults at peak load, and with large payloads

One machine of 32 cores, 2 shards of 3 replicas. The checker tested the recorded histories against P1 to
P4 of [reliability.md](../docs/reliability.md), the permitted causes of failure, node exits and tracebacks.

```sh
python -m tests.faults.harness peak --directory A --duration 75 --seed 8
python -m tests.faults.harness peak --directory B --duration 75 --seed 9 --concurrency 160 --rate 50
python -m tests.faults.harness campaign --duration 45 --scale 40 --memory-limit 200000000 --workers 8
```

| | Peak A | Peak B | Large payloads |
|---|---|---|---|
| Commit of `src/` | b3ed174 | f11a9cd | b3ed174 |
| Workers x slots | 1,000 x 8 | 1,000 x 8 | 8 x 2 |
| Faults | 13 | 11 | 20 |
| Recorded runs | 711 | 3,082 | 801 |
| Recorded executions | 14,340 | 61,090 | 15,827 |
| Recorded tasks taken over / outputs restored | 2 / 2 | 44 / 64 | 50 / 60 |
| Longest recorded run | 15.2 s | 17.7 s | 7.2 s |
| **Violations / tracebacks** | **0 / 0** | **0 / 0** | **0 / 0** |
| Offered tasks/s of the mix | 15,484 | 14,724 | |
| Correct runs of the mix | 998 of 998 | 1,032 of 1,032 | |
| Slowdown of the mix, p50 / p99 | 2.3 / 6.9 | 2.9 / 8.2 | |

Each peak run had every one of these faults, 6 s each: a worker killed, a worker paused, 100 workers
killed at once, a leader killed, a leader paused and a replica's disk erased. Worker and store faults
overlapped. An erased replica was verified about 13 s after its restart in A. The faults of A hit only 2
recorded tasks, which proves little about takeovers, so B recorded a larger load.

With a fault active most of the time, the cluster fell behind the mix: queueing was the largest part of
the mean critical path (3.9 s and 4.7 s).

The large payloads are 1.6 to 60 MB. Three runs failed with `DigestMismatch`, all with a nondeterministic
function that has no checkpoint, which is the documented limit. After the injected disk corruption, one
replica logged 7 blob reads that failed verification, and no client received a wrong byte.

Not covered here: partitions (P5), separate machines, and the volume spilled to disk, which the harness
does not record.
