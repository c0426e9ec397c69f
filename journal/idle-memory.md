# Memory that no task needs

The mix on capped links took 67 to 72 GB, against 56 to 64 in 0.3.0. Full payloads took 58 GB, against 46 in 0.2.1.
The causes differ: clients' spawners in the first, and free arena pages in the second. The scripts are in `experiments/idle-memory/`.

## Capped links: where it was

Each worker of this mix is a machine of its own, with a supervisor, a launcher, a fork server and templates.
`attribute_memory.py` ran an eighth of it beside other jobs, so its times mean nothing. It had 16 workers, `--rate 240`, runs of up to 750 tasks,
seed 1001, and no traces or kills. Cells are MB at the peak of one run, with process counts.

| | 0.3.0 | Before | With fewer spawners |
|---|---|---|---|
| Clients' spawners | | 1,224 (221) | 0 |
| Spawners' clones | 127 (45) | 203 (71) | 22 (6) |
| Templates and their spawners | 583 | 717 | 576 |
| Idle executors, with those started early | 1,215 (168) | 1,142 (184) | 1,033 (136) |
| Busy executors | 747 (90) | 701 (102) | 973 (126) |
| Arenas: live, cached, free | 154, 117, 1,635 | 193, 280, 1,327 | 477, 129, 1,040 |
| Supervisors, launchers, registries | 1,342 | 1,372 | 1,277 |
| Workers, replicas, clients | 603 | 620 | 589 |
| Page tables | 71 | 108 | 65 |
| **All** | **6,594** | **7,889** | **6,183** |

The last column's supervisors also lacked the client's modules, which is 110 MB of the gain.
The release has 5,780 MB, beside 6,400 for 0.3.0. That includes arenas without padded extents, and smaller supervisors.
A nearly idle cluster, with two runs, has 2,860 MB against 2,840 before: **a machine's fixed cost has not fallen.**

## Fewer spawners

A client got a spawner after three starts on a machine. With one worker of eight slots, few starts follow, and the spawner then stayed for
30 s after its last executor. These changes were measured together; the table's rows separate their memory.

| Change | Gain, MB |
|---|---|
| A spawner after 12 starts, which exits 1 s after its last executor | 1,220 |
| Clones only after a backlog of 8 requests, with the same exit | 180 |
| No huge-page copy of a small template's heap at first | 140 |
| The limit for idle executors counts those started early, and each one's share of its spawner | Within the noise |

**That was wrong for a machine with many workers.** On 250 workers, a task took 7.3 and 8.5 ms of CPU against 6.7, and the median slowdown was 1.52 and
2.16 against 1.34. The likely cause is that each of eight clones counts a client's starts by itself, and loses its counts when it exits.
So the three limits now follow the number of workers that a spawner has served. With 30 or more they are as before, but for the first nine forks.

| 250 workers, `--rate 3200 --duration 10 --seed 302 --fault none` | CPU ms per task | Outside the nodes and clients | p50 | p90 | GB |
|---|---|---|---|---|---|
| Before (24dd90e) | 6.9, 7.0 | 4.5, 4.7 | 1.26, 1.32 | 1.52, 1.66 | 17.7, 17.6 |
| With only this entry's changes to processes | 6.4, 6.0 | 4.0, 3.8 | 1.27, 1.24 | 1.65, 1.53 | 16.7, 16.4 |
| With the arenas' change too, and all others up to 3db43b5 | 7.5, 7.3 | 4.8, 4.6 | 1.55, 1.35 | 2.07, 2.01 | 16.7, 16.6 |

The first and last rows alternated. The middle one ran minutes later, so its gain may be drift. The last row's cost was not traced to a commit.

A spawner also never replaced a clone that had exited, so later bursts had none. It now does.

## Full payloads: each arena kept its own peak

All objects together peaked at 33 GB, and the arenas at 48 to 51, because successive bursts reach different workers.
In the fullest sample, unread outputs had 17.6 GB, fetched inputs 5.7, unfinished outputs and fetches 4.0, the cache 3.9 and prefetched copies 0.1. Executors had 7.8.

`replay_arena.py` replays one run's allocations. "Steady" is a repetition of that run, with other workers in its roles.

| Free pages are released | Peak GB | Pages faulted in, GB | Steady: peak; faulted in |
|---|---|---|---|
| After 30 s (before) | 48.0 | 48 | 52.9; 5 |
| The same, with first fit instead of best fit | 48.3 | 48 | 53.3; 5 |
| After 2 s | 44.7 | 69 | 44.7; 69 |
| After 1 s | 42.5 | 93 | 42.5; 92 |
| After 0.25 s, beyond a sixteenth of the limit | 39.0 | 116 | 39.0; 113 |
| **At once beyond a sixteenth, but only while the machine sets a new peak** | 39.4 | 100 | 44.0; 46 |
| The same beyond an eighth | 41.6 | 77 | 44.5; 32 |

The chosen rule is not free: a task faults in 10 MB instead of 5. But pages that another worker has just released are [the cheap ones](fresh-pages.md).
The replay forgets a peak after 30 s. The product keeps it for five minutes, and ignores a worker's own growth, so a lone worker releases nothing early.

| The full mix, seed 1005 (ideal 1.02 / 2.16) | GB | p50 / p99 | CPU ms per task |
|---|---|---|---|
| First of a pair, on colder pages: without the rule | 60.7 | 2.12 / 3.82 | 45.5 |
| With it | 51.5 | 1.74 / 3.96 | 43.6 |
| Second of a pair: without | 58.8 | 1.73 / 3.88 | 38.5 |
| With it | 46.5 | 1.45 / 2.84 | 32.5 |

The order matters as much as the rule, so these runs show no cost, and no certain gain in time. **The goal of less than 46 GB is missed.**
On capped links the rule changes little: its replay peaks at 1.61 GB against 1.67.

## Rejected

| On the eighth of the mix, once each | Result |
|---|---|
| Idle executors get a sixteenth of the memory limit instead of an eighth | 500 MB less, but 0.27 starts per task instead of 0.24 |
| A cache of at least 32 MiB instead of 128 | No gain |

## Wrong guesses

- That executors started early were a large part. Idle executors of both kinds had less memory than in 0.3.0.
- That a shorter delay alone would restore 0.2.1's peak. A burst fills a worker's arena in about a second.
- That unused prefetched copies accumulate. They never had 1 GB.
