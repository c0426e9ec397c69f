# Wide fan-outs on an idle cluster

`fan_out_phases.py` showed three causes of the slow 5,000-way fan-out. Times are from the root's end to the last start, in ms.

1. **Old delays kept tasks on the root's worker.** Its commit latency and start delay came from the previous burst, and a move cost more than the
   wait for a slot. In traces on a loaded machine, the last tasks were among the offer's first 48, and they started after 1.4 to 1.6 s. An offer whose sample is over three
   quarters idle now has no start delay, and a commit latency of at most 20 ms.
2. **Every recipient connected to a peer for the 15 kB root.** A delegation to 64 or more workers now carries up to 16 KiB of the inputs that all of them
   read, and the leader sends that before their tasks. The cost is on the leader's link: 9.4 MB for 625 workers. That was not measured on a capped link.
3. **Each shard has its own record of the workers that know a function.** So a repeat on another shard chose 238 new workers of 625, whose executors had to load it. **This remains.**
   One order on all shards (`common-worker-order.patch`) left 0 or 1 new worker of 125, for up to 51. But it moved 1.9% more bytes in
   `simulate_mix.py --duration 15` (more in 7 of 9 seeds, at an equal mean slowdown), which may be noise. Without it, that simulation's results equal those before all changes.

The copies by themselves, on 1,000 workers and 32 cores, with one cluster each. The values above 400 in repeats are probably cause 1.

| | First fan-out | Repeats | Median fetch in repeats |
|---|---|---|---|
| Without copies | 1,450 | 424, 237, 226, 580, 212 | 7 to 23 |
| With copies | 781 | 834, 170, 206, 802, 200 | 0 |

1,000 tasks on 200 workers and 8 cores, three alternating clusters each. The last row includes the common order, and limits the latency to 5 ms. The change
for cause 1 was not timed by itself.

| | First fan-out | 9 repeats: median (range) | 12 joins of 400: median (range) |
|---|---|---|---|
| 0.2.1 | 104, 83, 82 | 55 (50 to 67) | 30 (24 to 33) |
| Before (0c2d140) | 801, 893, 879 | 931 (153 to 1,585) | 36 (29 to 56) |
| All three changes | 277, 568, 638 | 104 (75 to 142) | 33 (30 to 53) |

**A fan-out is still slower than in 0.2.1:** twice in repeats, and 3 to 8 times at first, although the client has executors. The first one's excess was not traced.
Before any peer has one of 5,000 tasks, the offer takes 6 to 21 ms of CPU, its placement 19 to 28 ms and the relay 5 to 7 ms (a loaded machine).
Nothing was changed for joins: 2,000 parents took 21 to 32 ms to end, their last commit came at 46 to 71 ms, and the join started at 59 to 96 ms.
