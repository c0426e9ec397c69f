# The whole peak at once

## Problem

Rate, payload size, many users and faults had only been measured apart. The goal is p50 slowdown 1.15 and p99 within 1.3 times the
ideal's, with all of them together. **It is missed on every seed: p99 is 2.8 to 6.8 times the ideal's.**

## Set-up

250 VMs of 4 cores with four workers x 8 slots each, 8 shards on four VMs of 8 cores, and two client VMs. The network is a user-space
tunnel on the VMs' own cores. With every VM sending to four others, plain TCP gave a mean of 270 MB/s per VM (77 to 496; deciles 195
and 349). So the payload scale is 270 / 4 / 1,200 = 0.056. The seeds were chosen before any result, and each measurement had a new cluster.

The commit is d032ac2. Later commits changed the placement of very wide runs, and fixed the relay cycle below; they were not measured at
this size. The versions alternated. To save machine time, 0.2.1 ran only the first 50 s of each seed. That favors it, since its last
runs meet no later load. The baseline, fcb3125, was not run here.

## Results

[figures-0.3.0.md](figures-0.3.0.md) has the slowdowns. The rest, as 0.3.0 over 150 s (0.2.1 over 50 s):

| | Seed 401 | Seed 402 | Seed 403 |
|---|---|---|---|
| Runs of up to 100 tasks, p50 | 1.38 (1.46) | 1.30 (1.34) | 2.87 (1.45) |
| Their p99 | 2.62 (6.34) | 2.25 (2.90) | 6.80 (10.6) |
| kB moved per task | 1,341 (920) | 983 (933) | 1,983 (787) |
| Mean link use | 30% (19%) | 21% (18%) | 42% (18%) |
| Slot time idle while tasks wait | 15% (20%) | 15% (21%) | 28% (17%) |
| Commit p50, ms | 19 (11) | 16 (11) | 78 (13) |
| Mean critical path: queue, s | 1.54 (3.06) | 1.01 (1.93) | 6.69 (6.59) |
| Fetch | 0.58 (0.86) | 0.68 (1.01) | 0.72 (1.06) |
| Commit and upload | 0.37 (0.25) | 0.42 (0.25) | 1.11 (0.26) |
| CPU ms per task: workers | 6.9 (12.0) | 5.8 (12.1) | 9.0 (11.4) |
| Executors, tunnel and kernel | 22.6 (15.7) | 20.6 (15.9) | 26.0 (14.3) |
| Kill to a run's first restart, beyond recomputation, p50 s | 0.55 (0.31) | 0.55 (0.37) | 1.84 (0.35) |
| Delay of runs that lost work, p99 s | 17.8 (23.3) | 24.5 (18.6) | 60.7 (33.5) |

Functions take 3.1 s of a mean critical path. The restore of an unread output moves its commit time, so it counts as commit here.

**On seed 402, one run was unfinished 114 s after its arrival, and another took 105 s.** While both were active, the shards suspected the
four live workers of one VM. A [relay cycle](transfer-scheduling.md#relay-cycles) that such a suspicion can cause was found
afterwards and fixed. That it caused these stalls is not proved.

**On seed 403 a burst raised the cost per task.** Bytes doubled, commits took four times as long as on the other seeds, and the last
100 s were worse than the first 50. No worker was suspected.

## Two attempts to move fewer bytes

Seed 401 for 50 s, on the same VMs 20 minutes later, one run each in this order. One worker VM was lost during or after these runs.

| | p50 | p99 | kB per task | Commit p50, ms | CPU ms per task |
|---|---|---|---|---|---|
| `policy.LINK_WEIGHT_SLOPE = 20` | 2.18 | 7.29 | 998 | 36 | 28.4 |
| `Placer.rebalance_tasks` does nothing | 1.73 | 3.90 | 610 | 19 | 23.0 |
| As released | 1.94 | 4.21 | 1,234 | 33 | 30.4 |

**Moving queued tasks causes half of all bytes at this size, and showed no gain.** It was kept, because this is one run, the released policy
itself varied from p50 1.57 to 1.94 on these arrivals, and in the model at 128 workers rebalancing does help. Making it rarer on large or
saturated clusters is the next thing to try. The steeper weight lost again.

## Rooflines

| Resource | Limit | Use on seed 401 |
|---|---|---|
| Worker links | 270 MB/s per VM | 30% on average, 81% at p99 of one-second samples. The slowest VM's link is below the mean demand. |
| Worker cores | 64 ms per task | 30 ms. On one sampled VM, the tunnel and the VM's agent took 0.7 cores, and the four workers 0.6. |
| Leaders | One core each | 64 and 85% on one sampled machine. In an earlier profile, half was TLS, sockets and the event loop, and 6% the state machine. |
| Store links | | 16% of a worker VM's rate |

The leaders are nearest to their limit.

## Faults at the peak

Seed 404, 60 s, one fault of each kind, 15 s apart. All 794 runs were correct. The delay is against the ideal scheduler, so it includes
queueing, and the periods of the faults overlap.

| Fault | Runs active | Their delay, p50 / maximum, s |
|---|---|---|
| All workers of one VM are killed for good | 119 | 4.6 / 11.8 |
| A worker pauses for 5 s | 91 | 3.9 / 15.9 |
| All six replicas of one store VM are killed, and restart | 98 | 3.1 / 23.7 |

## Too little network

200 of those VMs with one worker each, unscaled payloads, 20 s, seed 405, no faults. That seed offers only 1,480 tasks/s in 33 runs. No worker
was suspected and no task repeated. Commit p99 was 209 ms against a goal of 50. The ten runs of up to 100 tasks had p90 slowdown 2.06, and all runs
p50 2.51 and at most 9.8. Fetches took 4.6 s of a mean critical path.

## An earlier trial, and wrong guesses

526cf73 on 832 workers had p50 1.96 and p99 4.68, and 1.88 and 4.56 with four shards; 0.2.1 had 2.19 and 5.70.

- **That links keep their rate as the cluster grows.** 32 VMs had 410 MB/s each, and 208 had 263, so that trial's scale of 0.085 was too heavy.
- **That the new way of saving outputs was faster everywhere.** It won on one machine, but its round trips made the commit phase 0.82 s against
  0.2.1's 0.33. [Fewer round trips](saving-outputs.md) and [overlapping Raft rounds](store-and-submission-cost.md) followed. The ratio to 0.2.1
  then fell from 2.5 to 1.5 on seed 401; the two changes were not measured apart at this size.
- **That tuning at 128 workers carries over.** There the policy moves about as many bytes as 0.2.1. At 1,000 it moves up to 2.5 times as many.
