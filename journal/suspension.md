# An urgent task suspends a long one

**A run of 30 tasks of 0.1 s takes 0.59 s beside tasks of 30 s in every slot. It took 29 s, and takes 0.57 s on the idle cluster.**
On a saturated machine, the final code had 0.79 and 0.99 s against 0.71 s.
Suspending tasks of under a second does not improve the mix, so the threshold stays at one second.
[The manual](../docs/suspended-tasks.md) has the rules. Nothing here ran on separate machines.

## The mechanism

- **`SIGSTOP` to the executor's process group.** A cgroup freezer would also reach children in other groups, but needs a delegated cgroup.
  The liveness pipe already kills that group when the worker dies, and `SIGKILL` ends a stopped process. A descendant outside the group would stay stopped for ever, so its task is not suspended.
- **Inspect, stop, inspect again.** The first inspection spares a task with a socket the signal. Only the second has no race. Both read `/proc` alone: `fdinfo` lists locks,
  and the attribute `system.sockprotoname` tells a network socket from a Unix one. A `stat` of each descriptor could hang on its file system. One inspection takes about 2 ms on a busy machine.
- **A task keeps its slot until all its threads have stopped.** So no more tasks run than there are slots, except when a due task finds nothing to suspend.
- **A slot is lent, not returned after each urgent task.** Short tasks would otherwise pay for a stop each, and could not run in batches.
- **Placement sees a projected load,** as for resources. A load lists offers: a long task's rank, and the longest urgent task that it would admit. The slots that a request may take
  cost 5 ms plus a quarter of its duration. So free slots come first, and no cost function changed. Moves use the same projection, so a task leaves a worker that refuses.
- **Nothing is logged.** The store sees a task that takes longer. Its commit has `suspended_s`, and a `duration_s` without it, so usage and estimates needed no change.

## The urgency key was wrong for long tasks

The key is ln(work) - 4 ln(projected duration / ideal duration). The projection added the run's age to the whole duration of its running tasks. By calculation, one wave of tasks of unknown duration
therefore had a slowdown of 2 for as long as it ran, and ranked with a run of a sixteenth of its work. The leader now subtracts what the running tasks have done (`running_work.py`).

- **The first version also subtracted the time of late tasks.** With one worker ten times slower, a run then took 6.3 s instead of 4.8 s on 8 of 12 seeds, against 1 of 12 before.
  Tasks beyond their estimate now count as a delay again, and it is 1 of 12. Why that run depends on a falling key was not traced.
- **Suspended tasks must be reported too.** Without them, a run's key fell from 3.9 to 0.7 within 0.7 s of its suspension, and the urgent run lost its lead. With them it falls to 3.4.

## Two runs of long tasks

A new run's tasks count as 0.3 s until they have run. So a second run of long tasks also suspends the first. In the simulator, each has 16 tasks of 30 s for 16 slots, and the second arrives after 3 s:

| Rule | The first run, s | Suspensions |
|---|---|---|
| A suspended task may suspend others, as a queued one may | 48.9 | 128 |
| It takes back only its own slots, once their task has overrun and is no longer more urgent | Under 34 | 32 |

With the first rule, the suspended run ages faster than the running one, so they alternate every second or two. With the second, a displaced task waits up to 300 s, as if it had stayed queued.
A third, small run must then be able to pass the displaced tasks. So up to twice a worker's slots can be suspended.

## Other small runs

`benchmarks/suspensions.py` has 8 workers of 4 slots on three cores, and tasks that count steps, so they make no progress while stopped. Each case submits its small run three times,
from 2 s after the long run. The machine was shared. Rows with an asterisk ran beside two simulations on the same cores, and before suspended tasks were reported to the leader.

| Small run | Idle, s | Beside long tasks, s |
|---|---|---|
| 5 stages of 12 tasks that read each other | 0.58 | 0.65, 0.67, 0.68 |
| 6 chains with `cpus=4` | 0.55 | 0.63, 0.62, 0.64 |
| 320 tasks of 0.1 s | 1.10 | **2.16**, 1.21, 1.23 |
| 1,000 empty tasks | 0.22 | 0.35, 0.30, 0.25 |
| 6 tasks of 3 s | 3.09 | 4.14, 3.06, 3.07 |
| 6 chains, from 0.5 s after the long run | 0.55 | **1.22**, 0.58, 0.58 |
| 2 stages of 64 tasks\* | 1.02 | 1.15, 1.32, 1.48 |
| 6 chains of the same user\* | 0.64 | 0.78, 0.72, 0.79 |
| 128 tasks of 0.5 s of the same user, with `priority`\* | 2.45 | 2.54, 2.56, 2.49 |
| 6 chains with `memory`\* | 1.13 | 0.83, 0.92, 0.86 |
| 6 chains beside one wave only\* | 0.91 | 0.94, 0.95, 0.95 |
| 6 chains beside long tasks with `cpus=4`\* | 0.72 | 0.73, 0.67, 0.67 |

In that earlier series, the first four rows had up to 2.2, 3.5, 4.6 and 3.4 s, against 1.0, 0.9, 2.2 and 0.7 s. Whether the later rules or the free cores improved them was not separated.
The slow first runs meet tasks that have run too briefly to look long ([N850](bugs/N850-unknown-long-tasks-look-short.md)).

## Tasks of under a second

The mix's tasks take 0.05 to 0.8 s. Cells are slowdowns. `experiments/suspension/simulate_thresholds.py`, with 100 workers, 10 shards, links of 220 MB/s, 20 s and seeds 1 to 8, has 1,249 runs and 243,552 tasks.
A stop takes 2 ms there, and no CPU time.

| Threshold, s; lead of the key | Suspensions | Mean | p50 | p99 | Runs of under 80 tasks: p50; p99 |
|---|---|---|---|---|---|
| None | 0 | 1.83 | 1.71 | 3.11 | 1.52; 2.45 |
| 1; 0.8 | 591 | 1.83 | 1.71 | 3.18 | 1.50; 2.35 |
| 0.05; 0.8 | 38,426 | 1.83 | 1.71 | 3.33 | 1.47; 2.31 |
| 0.05; 2 | 14,985 | 1.81 | 1.68 | 3.15 | 1.49; 2.41 |

Small runs gain up to 0.05, and p99 gains nothing, as [the earlier model](slot-waits.md) had it. One seed's p99 moves by up to 0.5 between variants, so 3.11 and 3.18 do not differ.
These ran on the first version of the policy. The 591 came from estimates of twice an unfinished task's running time. Such an estimate no longer makes a task long.

**Real processes show no gain either, on a saturated machine.** `experiments/suspension/measure_mix.sh` runs both thresholds at once on three cores, each with 3 workers of 8 slots and payloads scaled by 0.001.
Its tasks sleep in steps. A full CI run shared those cores, so only the two cells of a row can be compared, and with 29 to 41 runs p99 is the maximum.

| Seed | Threshold 1 s: p50 / p99; suspensions | 0.05 s |
|---|---|---|
| 11 | 1.80 / 2.85; 0 | 1.77 / 2.99; 301 |
| 12 | 5.62 / 12.30; 27 | 5.95 / 13.55; 475 |
| 13 | 4.11 / 10.20; 9 | 4.38 / 9.71; 528 |

A fourth seed did not end within the script's timeout. Alternating runs on 8 workers came first, and followed the machine's load: 3.93 / 6.82 against 1.63 / 3.10, then 9.57 / 21.5 against 10.87 / 22.4.
Starved tasks take over a second, so the default also suspended some. The mix's own tasks sleep to a deadline, so a benchmark that counts suspensions must use the script's steps.

## What did not pay

**Extra heartbeats while a run waits behind long tasks** (`experiments/suspension/urgency-refreshes.patch`). Such a worker learns new keys only every 0.7 s, so this looked like the cause of
[N850](bugs/N850-unknown-long-tasks-look-short.md). In the simulator, 160 tasks of 0.1 s went from 1.66 to 1.58 s beside three waves, and from 2.13 to 2.17 s beside one. They take 1.03 s alone.
The key itself stays level for that time, probably because the user's earlier runs count as recent usage.

## Not done

- A task that waits at its group's home suspends there, even if a peer is idle.
- No GPU was involved in a test. The check for its device files ran against a stand-in path.
- A lock that survives only through a memory mapping is not seen.
