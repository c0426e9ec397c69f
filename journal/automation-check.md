# Quotas, automated jobs and suspensions, from the docs alone

A tester that wrote none of these features followed README.md and docs/ with `caravel up`, the command line, `curl` and the public client.
It read the source only after a failure. Every node was a process on 3 cores of a machine with a load average above 100, so the times are rough. Unless stated, each is one sample.

No run was lost, doubled or wrong. The defects were in reports and messages.

## Defects

| Symptom | Outcome |
|---|---|
| `register_pipeline` and `submit_pipeline` took a misspelled `pool` silently, so a schedule's runs would wait forever. | Both log the existing pools, as `submit` does. Over HTTP, only the run's `stall_reason` has them. |
| With 50 ready tasks in a pool that had never had a worker, `caravel pools` and `list_pools` showed 0 required workers, and the dashboard 1. | All show 1. The metric stays 0, since 12 shards would add up to 12, and the docs tell another scaler what to add. |
| `list_pools` showed up to 40 running tasks on 24 slots. | Bounded by the slots. The rest is [N900](bugs/N900-running-count-is-biased.md). |
| `caravel pipeline list` took 9.6 s for 10,000 pipelines, and `list_pipelines` 0.4 s. | Rich's layout took 8.9 to 10.8 s. Piped tables are now padded directly, in 0.1 to 0.2 s with equal bytes, and the command takes 0.6 s. A terminal still uses Rich, which wraps. |
| A schedule for a pool that the owner's quota excludes is registered silently. | [N901](bugs/N901-registration-ignores-quota.md) |
| The example of quotas named a pool `gpu`, and failed on a cluster without one. The docs lacked `user set-team` in the reference, and the rule for a name's first character. | Corrected |

## Quotas

Two users of one team submitted 13 runs of chains, returned graphs and `cpus=2`, to two pools with 28 slots. The team's quota was 10, and ada's 4.
The counts are from the intervals of `list_tasks`, from 2 s after each event. Those omit killed attempts.

| Event | Ada's highest / mean | Both users' highest / mean |
|---|---|---|
| The start, on two shards | 4 / 3.9 | 10 / 9.6 |
| Two of five workers are killed | 4 / 2.8 | 10 / 9.4 |
| Both leaders are killed | 4 / 3.9 | 10 / 9.8 |
| `caravel shard add`, then runs on all three shards | 0 / 0 | 10 / 9.7 |
| The team's quota is lowered to 3 | 0 / 0 | 3 / 2.9 |
| Bob leaves the team | 3 / 1.9 | 26 / 16.6 |
| The team's quota is deleted | 4 / 3.7 | 4 / 3.7, as bob had finished |
| Ada's is deleted | 30 / 23.7 | The same |

- Ada got no slot for 15 s while bob's older runs held the team's. A team's quota follows the queue order, and is not divided among its members.
- The 30 intervals on 28 slots, without any quota, were not investigated. An interval includes suspended time.
- Each waiting run named the right quota. `usage --by-team` had 6.7 min for ada's team, and her tasks' intervals add up to 404 s.
- An excluded pool was refused for a run, a task, a returned graph and a pipeline. So were 3 requests of a non-admin and 17 bad values.

## A schedule and an HTTP client under faults

Two shards start without a worker, beside two servers and two autoscalers. The pipeline's file is deleted after its registration. A schedule fires every 3 s.
`curl` delivers each of 90 events twice, and downloads its map of 0.4 or 42 MB. Each map is compared with an independent computation.

In 75 s there are 14 worker kills, three kills of shard 0's leader, one of shard 1's, a leader's pause of 6 s, and kills of a server and of both autoscalers.

| | Killed workers restart | Every second kill ends the whole `caravel worker` |
|---|---|---|
| Events with one run and the right map | 90 of 90 | 90 of 90 |
| Scheduled times with one run and the right map | 28 of 28 | 26 of 26 |
| A scheduled run's delay, median / highest | 40 ms / 0.10 s | 44 ms / 0.57 s |
| A submission with `curl`, median / highest | 55 ms / 0.33 s | 31 ms / 0.34 s |
| From an event to its completed run, median / highest | 1.4 s / 15.8 s | 1.0 s / 8.7 s |
| Workers, with a limit of 5 | 0, 5, 0, 2, 0, and 6 for 3 s | 0, 5, 0, 2, 0 |
| An event of 0.5 s at an empty pool | 4.2 s | 4.0 s |

After the last fix, the second variant passed again: 90 of 90 events and 26 of 26 scheduled times. One `curl` met the killed server, and its retry succeeded.

## Other cases

| Case | Result |
|---|---|
| The cluster is down for 6 s, and then for 37 s | Every time of the first outage ran. Of the second, the latest ran, and the 17 others were listed. |
| Two autoscalers, for a CPU and a `gpu=1` pool, and a start command that first fails | The result was right, although the CPU pool went to zero in the middle of the run. |
| 40 tasks under a quota of 4, with 3 slots per worker | The autoscaler started 2 workers of its 3. |
| A pipeline with a global of 32 MB; all runs are deleted, a replica is erased, and the leader is killed | The next run was right. |
| A new version and then a deletion, with a failed and a waiting run of the first | The retry and the waiting run used the first version's global. |
| A shared pipeline | The submitter's quota and usage applied. It could neither replay the code nor replace a variable, and the owner could not read its run. |
| A revoked user | Its token got 401, its schedule stopped, and its shared pipeline got 403. The server went on with its own file revoked. |
| 23 expressions, 13 time zones, 10 names, about 55 requests and 31 kinds of result, most of them bad or unusual | Each worked, or was refused with its cause. None gave a 500. |
| 10,000 schedules | The idle leader's CPU went from 2.4% to 3.0%, and a run of one task from 14 to 23 ms. After a leader kill, a schedule of 1 s was at most 0.1 s late. |
| The dashboard in Chromium, TLS, `worker --port`, promtool, `systemd-analyze verify` | As documented |
| 24 speculative GeoTIFF writes, of which one hangs before `write_atomically` and one inside it | 4.3 s instead of 60. Each file was that of the committed attempt, and no temporary directory stayed. |
| A small run of 0.2 s behind long tasks, also with child processes or a process pool | It took 0.22 to 0.25 s, and the suspended tasks finished at their first attempt. |
| The same with `flock`, `lockf`, SQLite's lock, a TCP socket, a child's lock or session, or `preemptible=False` | No task was suspended, and it took 2.7 to 2.9 s. |

| Interface | Small | Large |
|---|---|---|
| `register_pipeline` | 11 to 25 ms | 0.4 s with 32 MB; 77 s for 10,000 from 8 threads |
| `submit_pipeline` and `result` | 8 to 13 ms | 1.9 s for 20,000 tasks, and 1.7 s with `submit` |
| `caravel pipeline submit --wait` | 0.26 s | |
| HTTP | 200 submissions per second for 10 s: p50 7 ms, p99 56 ms, and all 2,000 completed | An array of 200 MiB over TLS in 1.0 s; arguments of 1 MB in 0.6 s |
| `set_quota`; `caravel quota set` | 40 ms; 0.5 s | |

Not checked here: network partitions, clock steps, daylight saving time, a submitter with another Python, a pipeline with `requirements`, and separate machines.
