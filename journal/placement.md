# Placement

## Problem

Wukong starts a new executor for each surplus task. A fixed pool cannot, so 1,000 workers with no
global view must keep 80% of 8,000 slots busy without making any run wait.

## The model

A discrete-event model with no CPU cost, transfers or failures (1,000 x 8 slots, 15,000 tasks/s,
three seeds) chose the first design.

| Policy | Queue order | p50 slowdown | p99 slowdown | Peer messages/task |
|---|---|---|---|---|
| Zero-cost central scheduler | deadline | 1.00 | 1.18-1.24 | |
| Local first, surplus to random workers | deadline | 2.4-3.3 | 12.6-15.2 | 0.4 |
| Tree | deadline | 2.3-3.0 | 5.4-8.3 | 0.1 |
| Tree, forward | deadline | 1.15-1.57 | 3.0-4.3 | 0.2 |
| Tree, forward, pull | FIFO | 1.01-1.07 | 1.77-1.79 | 1.4 |
| Tree, forward, pull | deadline | 1.00-1.02 | 1.29-1.51 | 1.5 |

## Fewer messages

On the real cluster the policy above was too expensive, not too slow: each message wakes a process with
cold caches, at about 130 µs for both ends. `experiments/placement/model.py` runs the production
scheduler on a fake clock and counts events. One change per row, seed 2, 527 runs, ideal p99 1.10. With
so few runs p99 moves by about 0.03 between equivalent policies.

| Change from the first design | p50 | p99 | Announcements | Pulls | Delegations | Fetch rounds |
|---|---|---|---|---|---|---|
| None | 1.022 | 1.23 | 0.63 | 0.76 | 0.22 | 0.35 |
| Announce to 2 neighbors per queued task | 1.024 | 1.24 | 0.44 | 0.57 | 0.22 | 0.35 |
| Announce to 1 neighbor per queued task (kept) | 1.029 | 1.26 | 0.25 | 0.38 | 0.22 | 0.34 |
| Hold the slot until the commit is answered (kept, if no queued task is as urgent) | 1.018 | 1.23 | 0.63 | 0.76 | 0.22 | 0.34 |
| The same, and local successors get 1 s of priority | 1.017 | 1.26 | 0.63 | 0.76 | 0.22 | 0.33 |
| Forward once, not 3 times | 1.025 | 1.22 | 0.78 | 0.93 | 0.12 | 0.35 |
| Never forward | 1.023 | 1.27 | 0.90 | 1.07 | 0.09 | 0.35 |
| Keep one task more than fits | 1.023 | 1.27 | 1.50 | 1.60 | 0.18 | 0.37 |
| Double the slack for run size | 1.023 | 1.26 | 0.63 | 0.76 | 0.22 | 0.35 |
| No slack for the user's backlog | 1.023 | 1.26 | 0.63 | 0.76 | 0.22 | 0.35 |

Counts are per task, and a pull is two messages. The guess that queue order needed tuning was wrong:
no weight mattered. What stood out was 0.76 pulls for 0.31 claims. Most pulls answered an announcement
of a queue that had emptied long before.

Two further changes followed from that:

- **Announcements lapse** when the queue should be empty. Pulls fell from 0.38 to 0.27 and
  announcements rose from 0.25 to 0.32. Lifetimes of a quarter, a half and twice the expected wait gave
  1.64, 1.22 and 1.10 messages per task, against 1.08.
- **Small inputs travel with their tickets.** Fetch rounds fell from 0.34 to 0.21, and fetched objects
  from 0.83 to 0.62. This helps only outputs up to 64 KiB.

Together: 2.37 to 1.08 messages per task, at p99 1.23 to 1.25.

## Queue order, with the latencies of a loaded machine

The table above used 1 ms messages and 5 ms commits. With the 4 ms and 18 ms that the loaded machine
shows (722 runs, ideal p99 1.24), order did matter. The slowest real runs were the shallow ones.

| Change | p50 | p99 |
|---|---|---|
| None | 1.086 | 1.60 |
| Stages of 0.65 s, not 0.425 s | 1.099 | 1.65 |
| Slack of 40% of the run's depth | 1.087 | 1.54 |
| Both (kept, with 0.6 s) | 1.101 | 1.47 |
| Both, double slack for size, and a quarter for backlog | 1.087 | 1.47 |

## What only the real cluster showed

- **Announcement storms.** When every worker had a queue, each renewed its announcement to all
  neighbors: 2.1 messages per task, on a machine that was already saturated. A worker whose neighbors
  have backlogs now informs 6. Informing 2 gave 0.84 messages but left slots idle (model p99 1.80,
  against 1.51 with 4 or 6). Announcements now last at least 0.4 s.
- **Reserved slots under slow commits.** With 90 ms commits, slots held for successors cost a fifth of
  the capacity. Above 20 ms only an urgent task keeps its slot. One run each gave p50 1.73 before and
  1.42 after, on a machine whose own variation is as large.
- **A 5,000-way fan-out on an idle cluster** started 99% of its tasks in 0.14 s and the last after
  1.6 s. Raising the forwarding limit to 12 and then 40 changed nothing, which was the clue: the origin
  had just finished a task, so it did not count as filled by the burst, and it queued the ranges that
  passed through. With that fixed the last task starts after 112 ms.
- **A flooding user won.** Slack was twice the user's backlog as one shard sees it, at the nominal
  rate. The backlog drained more slowly than that, became overdue and preceded everybody. A weight that
  grows with the backlog took other users' small runs from p99 15.6 to 1.88.
