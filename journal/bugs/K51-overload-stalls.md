# K51 to K56: unexplained stalls and exits under overload

- **Found by:** Models' benchmarks and checks of 0.2.1 to 0.4.0. A model repeated them as far as one machine allowed.
- **Conditions:** 9 of 32 cores, which other work shared. The table has the machine's load average and the idle time of those cores.
  No duration here measures the product. Each load ran once.

| Load | Commit | Load average; idle | Result |
|---|---|---|---|
| `harness campaign --workers 12 --slots 2 --shards 1 --rate 100 --concurrency 300 --duration 80 --fault-count 30 --seed 1 --time-margin 1000 --run-timeout 330`, with only these faults: 8 killed leaders, 4 paused leaders, 18 killed workers | 9d188e5 | 123 to 155; 1% | All 880 runs ended, the longest after 111 s. No violation, exit or traceback. |
| `harness peak` on 128 workers at 1,920 tasks/s, seed 0 | e9db397 | 63 to 284; 3% | All 569 recorded runs ended. No node exited. The mix's clients crashed ([N391](N391-time-report-fails-under-load.md)), so its runs are unchecked. |
| The [flood](../fairness-and-rules.md#a-flood-of-long-tasks) with seed 2001, and a timeout of 200 s instead of 15 | 9d188e5 | 114 to 556; 2% | 217 of 247 runs ended, and the mix reported no wrong result. 30 were unfinished. |

The first load follows the testers' overload with leader changes, in which workers of 0.4.0 exited in 4 of 5 trials. Their script was not
kept, and this one did not run on 0.4.0.

## Verdicts

| Row | Verdict |
|---|---|
| K51 | **Not repeated.** Seeds 301 and 402 need 1,000 workers on separate machines. In the flood, one commit took 55 s, like that of seed 301, but there the cores were saturated and no log was kept. |
| K52 | **Not repeated.** It needs separate machines, and its seed is not recorded. The same seed later showed finding 5 of [the check of 0.4.0](../release-check-0.4.md#findings), which is fixed. |
| K53 | **The fall in throughput is reproduced, but no stall.** The flood sustained 231 of 1,044 tasks/s, and every recorded run of the other two loads ended. The timeout of the worker list did not recur. A similar timeout was N391. |
| K54 | **The flood is reproduced,** as its offered load of 1.7 times the capacity implies. The slowest completed runs spent about 90% of their time in queues. Whether the other 30 would have ended was not observed. The single runs of other benchmarks were not repeated. |
| K55 | **Not reproduced** up to a load average of 284; the original was 480. In `harness peak`, each of the four elections after the start followed an injected fault, and the other shard kept its first leader. |
| K56 | **Not reproduced.** The fixed crash of `leader_change_crashes_busy_workers.py` fits the exit under overload with leader changes, but the logs are lost, so that is not proved. The soak was not repeated. |

## Tests

The simulator has no CPUs, so pauses stand for starvation in `tests/simulation/test_overload.py`. The product is unchanged.

| Row | Test, or why there is none |
|---|---|
| K51 | **None is possible.** No cause is known and no log remains, so a test has nothing to trigger. The original needs 1,000 workers on separate machines. In the simulator, 1,000 workers ran 40 runs of 500 parallel tasks with four pauses of 6 s, on two seeds. Two and four live workers were suspected, and the longest run took 3.7 s. That shows neither the stall nor its absence on real machines. |
| K52 | **None is possible.** It happened once, on separate machines, and neither the clients' records nor the state of the run were collected. Finding 5 may have been the cause, which cannot be checked. |
| K53 | An expected failure: workers that get 5% of the time need 15 s for work that this share does in 2 s, since each step waits for a CPU. It does not show the timeout of the worker list, which has not recurred. |
| K54 | An expected failure: runs of a flood at 1.7 times the capacity are unfinished 15 s after it. A passing test shows that they all complete, each task once, within 1.1 times the pool's minimum. The single runs of other benchmarks left no record. |
| K55 | An expected failure: replicas that get 40% of the time, with waits of up to 3 s, replace their leader. |
| K56 | **None is possible.** The logs of the exit and of the vanished machine are lost, and neither has recurred. The first may not have been an exit ([final-check.md](../final-check.md#an-exit-that-remains-unconfirmed)). Campaigns fail on any exit of a node, so a recurrence would show. |

## Given up

K54: work of 1.7 times the capacity for t seconds takes 1.7 t, under any scheduler. K53 and K55: a process that gets no CPU for seconds cannot be told from a lost one,
so waiting for it would also delay each real failover by that time. [K73](K69-recovery-time-bounds.md#k73-idle-workers-are-fixed-and-pauses-are-given-up) has an attempt at that trade for workers.
