# K51 to K56: unexplained stalls and exits under overload

- **Found by:** Models' benchmarks and checks of 0.2.1 to 0.4.0. A model repeated them as far as one machine allowed.
- **Conditions:** 9 of 32 cores, which other work shared. The table has the machine's load average and the idle time of those cores.
  No duration here measures the product. Each load ran once.

| Load | Commit | Load average; idle | Result |
|---|---|---|---|
| `harness campaign --workers 12 --slots 2 --shards 1 --rate 100 --concurrency 300 --duration 80 --fault-count 30 --seed 1 --time-margin 1000 --run-timeout 330`, with only these faults: 8 killed leaders, 4 paused leaders, 18 killed workers | 9d188e5 | 123 to 155; 1% | All 880 runs ended, the longest after 111 s. No violation, exit or traceback. |
| `harness peak` on 128 workers at 1,920 tasks/s, seed 0 | e9db397 | 63 to 284; 3% | All 569 recorded runs ended. No node exited. The mix's clients crashed ([N391](bug-N391-time-report-fails-under-load.md)), so its runs are unchecked. |
| The [flood](fairness-and-rules.md#a-flood-of-long-tasks) with seed 2001, and a timeout of 200 s instead of 15 | 9d188e5 | 114 to 556; 2% | 217 of 247 runs ended, and the mix reported no wrong result. 30 were unfinished. |

The first load follows the testers' overload with leader changes, in which workers of 0.4.0 exited in 4 of 5 trials. Their script was not
kept, and this one did not run on 0.4.0.

## Verdicts

| Row | Verdict |
|---|---|
| K51 | **Not repeated.** Seeds 301 and 402 need 1,000 workers on separate machines. In the flood, one commit took 55 s, like that of seed 301, but there the cores were saturated and no log was kept. |
| K52 | **Not repeated.** It needs separate machines, and its seed is not recorded. The same seed later showed finding 5 of [the check of 0.4.0](release-check-0.4.md#findings), which is fixed. |
| K53 | **The fall in throughput is reproduced, but no stall.** The flood sustained 231 of 1,044 tasks/s, and every recorded run of the other two loads ended. The timeout of the worker list did not recur. A similar timeout was N391. |
| K54 | **The flood is reproduced,** as its offered load of 1.7 times the capacity implies. The slowest completed runs spent about 90% of their time in queues. Whether the other 30 would have ended was not observed. The single runs of other benchmarks were not repeated. |
| K55 | **Not reproduced** up to a load average of 284; the original was 480. In `harness peak`, each of the four elections after the start followed an injected fault, and the other shard kept its first leader. |
| K56 | **Not reproduced.** The fixed crash of `leader_change_crashes_busy_workers.py` fits the exit under overload with leader changes, but the logs are lost, so that is not proved. The soak was not repeated. |

## Tests and cost

No new test, because no stall or exit was traced to the product. No change, and so no cost.
