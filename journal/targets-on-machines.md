# The targets on separate machines

**The main job's slowdown is 1.72 at p50 and 3.61 at p99, against 2.15 and 6.05 for 0.5.0 on the same machines.** The targets are 1.4 and 2.5, and the first milestone 1.7 and 3.5.
**The brief's full load did not hold** on machines that each had two or three workers behind one link. No completed run had a wrong result.

| | Result | Target | 0.5.0 |
|---|---|---|---|
| Real payloads, 250 workers: p50 / p99; MB fetched per task | 1.72 / 3.61; 2.6-3.0 | 1.4 / 2.5; 3.5 | 2.15 / 6.05; 5.1-6.1 |
| Saving, in its slowest 2% | 0.34-0.48 s | 1 s | 0.44-2.68 s |
| The brief itself: 1,000 workers, 15,000 tasks/s, real payloads | 4.74 / infinite: 39 of 1,224 runs were unfinished or unread | The rate, and a p99 of 17.2 s | Not run |
| The peak, scaled; the worst machine's share of the delays | 1.40 / 2.37; 1% | 1.2 / 1.9; 3% | 1.40 / 2.71; 12% |
| 4,000 workers; messages per task beyond the scaled peak's | 2.26 / 5.75; 24% | 1.4 / 2.5; 10% | 1.93 / 6.14; 36% * |
| Longest delay when a fifth of the workers stop; a third of the store | 9.5 s; 4.9 s | 8 s; 4 s | 20.9 s; 7.3 s * |
| The continent; p99 of the runs beside it; elections | 4.35; 1.84; 0 | 1.5; 2; 0 | Refused |

\* On other machines and seeds. The measurement with 4,000 workers then lasted 25 s instead of 60.

## The questions

One machine holds about 3,000 tasks/s and has no real links, so it cannot answer these.

1. Where does the time go at full size, now that stripes, items, second attempts, suspension and worker subsets are built? (250 worker machines, 24 store machines)
2. Do 1,000 and 4,000 workers hold their rates, with which slowdown and how many messages per task, beside 0.5.0? (The same machines, with 4 and 16 workers each)
3. How long do runs wait when a fifth of the workers, or a third of the store, stop in silence? (The same)
4. Does the brief itself hold: 1,000 workers, 15,000 tasks/s and unscaled payloads? (At most two workers per machine, or the links are the limit)
5. Does a run of 1,000,000 tasks finish, and what does it cost the others?

## Method

VMs of 4 cores, with encryption. Traffic goes through a tunnel on their own cores, and their processors vary by up to a factor of 2. Seeds were chosen before any result.
Each column is one measurement on a new store, with a worker killed every 10 s, except for the stopped machines and the continent. [The limit](where-the-time-goes.md#method) is as before.
0.5.0 ran with the same benchmark code. One VM only coordinated. The three clusters cost 893 core-hours.

| Cluster | Worker, store and client VMs | Source | Measurements, in order |
|---|---|---|---|
| 1 | 250, 24, 8 | 032b15dc | Real payloads with seed 1301; the scaled peak, and with 0.5.0; stopped machines; 4,000 workers |
| 2 | 63, 3, 1 | 24a9ec67 with 2adbc0c7 | The continent |
| 3 | 465, 26, 8; then 249, 24, 8 | 3f1c158d | The brief itself; real payloads, alternating with 0.5.0 |

After 032b15dc, the only change to scheduling was [the order of a long backlog](link-backlogs.md). After 3f1c158d, only the handling of literals changed.
One VM's tunnel failed during the brief's measurement, so the later ones have 249 workers. That measurement cost 170 core-hours, and I gave the rest to three pairs of the main job rather than to 0.5.0 at that size.

```sh
python -m benchmarks.scale_out --role $ROLE --host $HOSTNAME --coordinator $FIRST_HOST --machines $COUNT --key $SECRET --seed $SEED $OPTIONS
```

| | Options |
|---|---|
| Real payloads | `--rate 3750 --scale 1 --duration 50 --max-run-size 1500 --timeout 30 --touch-memory 6` |
| The brief itself | `--rate 15000 --scale 1 --duration 90 --workers-per-machine 2.1505 --timeout 45 --touch-memory 8 --clients 4` |
| The peak, scaled | `--rate 15000 --scale 0.056 --duration 90 --workers-per-machine 4 --shards 12 --timeout 30 --touch-memory 6 --clients 4` |
| Stopped machines | The same, with `--rate 11500 --duration 80 --fault stop-machines` |
| 4,000 workers | `--rate 60000 --scale 0.001 --duration 60 --workers-per-machine 16 --shards 48 --one-user-per-client --clients 4 --timeout 30 --touch-memory 6 --link-mb-per-s 330` |
| The continent | `--scenario continent --duration 400 --timeout 250 --fault none --workers-per-machine 4 --touch-memory 5` |

## Real payloads on 250 workers

|  | Now, 1302 | 0.5.0, 1302 | Now, 1303 | 0.5.0, 1303 | Now, 1304 | 0.5.0, 1304 | Cluster 1, 1301 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Runs; offered slot time | 490; 76% | 490; 76% | 509; 77% | 509; 77% | 496; 78% | 496; 78% | 494; 73% |
| Failed, wrong or unfinished runs | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| Latency, p50 / p99, s | 5.47 / 13.30 | 6.76 / 17.20 | 5.29 / 11.14 | 6.79 / 17.82 | 5.32 / 12.01 | 6.65 / 21.87 | 5.39 / 12.51 |
| Limit, p50 / p99, s | 3.37 / 5.48 | 3.37 / 5.52 | 3.45 / 5.55 | 3.46 / 5.59 | 3.39 / 5.63 | 3.39 / 5.67 | 3.35 / 5.28 |
| **Slowdown, p50 / p99** | **1.76 / 3.47** | **2.10 / 4.99** | **1.69 / 3.81** | **2.17 / 5.69** | **1.71 / 3.62** | **2.15 / 6.73** | **1.71 / 3.44** |
| Slowdown, p90 / maximum | 2.65 / 4.15 | 3.38 / 9.86 | 2.57 / 5.33 | 3.64 / 6.69 | 2.57 / 4.95 | 3.63 / 11.72 | 2.64 / 4.16 |
| The limit's slowdown | 1.01 / 2.25 | 1.01 / 2.29 | 1.01 / 2.27 | 1.01 / 2.35 | 1.01 / 2.34 | 1.01 / 2.37 | 1.01 / 2.34 |
| Ideal slowdown, without links | 1.00 / 1.88 | 1.00 / 1.88 | 1.00 / 1.62 | 1.00 / 1.62 | 1.00 / 2.25 | 1.00 / 2.25 | 1.00 / 1.68 |
| A worker's mean link, MB/s | 333 | 326 | 330 | 314 | 318 | 312 | 317 |
| **Wide runs:** when 50% / 90% / all of a stage's workers had finished, s | 131 runs of 500 tasks or more | 131 runs of 500 tasks or more | 129 runs of 500 tasks or more | 129 runs of 500 tasks or more | 131 runs of 500 tasks or more | 131 runs of 500 tasks or more | 132 runs of 500 tasks or more |
| First wide stage | 2.1 / 2.6 / 3.0 | 2.1 / 2.8 / 3.7 | 1.7 / 2.1 / 2.5 | 1.8 / 2.2 / 3.1 | 1.9 / 2.3 / 2.7 | 1.9 / 2.6 / 3.5 | 1.7 / 2.2 / 2.6 |
| Last wide stage | 3.6 / 4.3 / 4.7 | 3.5 / 4.4 / 5.3 | 3.1 / 3.7 / 4.2 | 3.2 / 3.9 / 5.0 | 3.3 / 4.1 / 4.7 | 3.4 / 4.1 / 5.7 | 3.2 / 3.9 / 4.4 |
| First merge | 4.6 / 5.2 / 5.6 | 5.2 / 6.0 / 6.8 | 4.0 / 4.6 / 5.0 | 5.0 / 5.7 / 6.8 | 4.5 / 4.9 / 5.6 | 5.3 / 6.5 / 7.5 | 4.2 / 4.8 / 5.3 |
| The run's end; its critical path | 6.8; 3.2 | 8.7; 3.2 | 6.3; 3.2 | 8.6; 3.2 | 6.9; 3.2 | 9.1; 3.2 | 6.9; 3.3 |
| The last chain was last because of | slot or executor 108, fetch 19, more work 3, commit or save 1 | slot or executor 64, fetch 59, more work 2, commit or save 3, fault 3 | slot or executor 107, fetch 18, more work 2, commit or save 1, fault 1 | slot or executor 61, fetch 58, more work 1, commit or save 4, fault 5 | slot or executor 101, fetch 24, more work 2, fault 4 | slot or executor 62, fetch 59, commit or save 4, fault 6 | slot or executor 98, fetch 30, more work 1, fault 3 |
| **Slot time:** in functions | 84% | 83% | 78% | 78% | 77% | 77% | 76% |
| Idle while a task fetches | 4% | 9% | 5% | 9% | 5% | 10% | 6% |
| Idle while tasks wait elsewhere | 10% | 7% | 12% | 10% | 10% | 8% | 13% |
| Idle with no task ready | 2% | 1% | 5% | 4% | 8% | 5% | 5% |
| Functions' time over their durations | 1.001 | 1.002 | 1.002 | 1.002 | 1.002 | 1.002 | 1.002 |
| **Workers:** CPU, link out / in, disk, steal | 21%, 17% / 15%, 0%, 3% | 31%, 32% / 30%, 0%, 4% | 20%, 15% / 13%, 1%, 3% | 28%, 28% / 25%, 0%, 5% | 20%, 15% / 13%, 1%, 3% | 28%, 28% / 27%, 0%, 4% | 20%, 16% / 14%, 1%, 3% |
| Their maxima | 41%, 46% / 57%, 6%, 29% | 52%, 82% / 92%, 30%, 41% | 39%, 34% / 62%, 14%, 26% | 49%, 66% / 65%, 6%, 58% | 33%, 40% / 58%, 8%, 20% | 50%, 54% / 54%, 20%, 41% | 40%, 76% / 84%, 7%, 19% |
| Store machines | 46%, 27% / 27%, 18%, 6% | 41%, 26% / 28%, 17%, 7% | 52%, 34% / 35%, 19%, 5% | 49%, 30% / 34%, 18%, 4% | 40%, 23% / 23%, 16%, 5% | 37%, 20% / 21%, 15%, 4% | 39%, 19% / 19%, 14%, 5% |
| Their maxima | 55%, 51% / 48%, 34%, 26% | 62%, 49% / 49%, 28%, 27% | 60%, 46% / 49%, 29%, 18% | 71%, 44% / 51%, 29%, 13% | 48%, 28% / 31%, 27%, 15% | 48%, 31% / 34%, 28%, 23% | 57%, 38% / 45%, 26%, 24% |
| Client machines | 18%, 0% / 32%, 0%, 2% | 16%, 0% / 26%, 0%, 1% | 22%, 0% / 42%, 0%, 3% | 21%, 0% / 33%, 0%, 2% | 15%, 0% / 25%, 0%, 1% | 15%, 0% / 25%, 0%, 1% | 14%, 0% / 20%, 0%, 2% |
| **Mean critical path, s:** functions; beyond their durations | 2.99; 0.00 | 2.94; 0.01 | 3.00; 0.01 | 2.93; 0.01 | 3.01; 0.00 | 2.95; 0.00 | 3.02; 0.00 |
| Waiting for a slot; at fan-outs | 1.51; 0.84 | 1.41; 0.84 | 1.27; 0.67 | 1.13; 0.62 | 1.49; 0.85 | 1.37; 0.82 | 1.24; 0.68 |
| Waiting for an executor (0.5.0 counts it in the row above) | 0.01 | 0.00 | 0.01 | 0.00 | 0.01 | 0.00 | 0.02 |
| Fetching; at reductions; at fan-outs | 0.84; 0.53; 0.17 | 2.00; 1.13; 0.61 | 0.76; 0.52; 0.15 | 2.37; 1.40; 0.68 | 0.76; 0.46; 0.15 | 2.41; 1.36; 0.69 | 0.98; 0.63; 0.20 |
| Loading code and inputs | 0.03 | 0.00 | 0.03 | 0.00 | 0.03 | 0.00 | 0.03 |
| Saving results | 0.22 | 0.56 | 0.28 | 0.65 | 0.19 | 0.38 | 0.20 |
| Commits; recovery; the client | 0.08; 0.02; 0.16 | 0.09; 0.06; 0.14 | 0.09; 0.04; 0.17 | 0.10; 0.07; 0.16 | 0.08; 0.03; 0.16 | 0.09; 0.17; 0.15 | 0.07; 0.02; 0.17 |
| **Slowest 2%, s:** functions; beyond their durations | 2.56; 0.00 | 2.42; 0.01 | 1.81; 0.01 | 2.23; 0.03 | 1.85; 0.00 | 2.26; 0.00 | 2.23; 0.00 |
| Waiting for a slot; at fan-outs | 2.41; 1.17 | 3.74; 1.72 | 1.63; 0.48 | 1.97; 0.61 | 2.27; 0.85 | 2.79; 0.66 | 2.11; 0.66 |
| Waiting for an executor (0.5.0 counts it in the row above) | 0.01 | 0.00 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |
| Fetching; at reductions; at fan-outs | 4.30; 2.54; 0.85 | 6.16; 3.66; 1.61 | 3.49; 2.80; 0.18 | 9.66; 7.14; 1.48 | 2.17; 1.61; 0.03 | 6.94; 5.82; 1.13 | 3.72; 2.84; 0.42 |
| Loading code and inputs | 0.05 | 0.00 | 0.10 | 0.00 | 0.07 | 0.00 | 0.05 |
| Saving results | 0.38 | 2.68 | 0.48 | 0.44 | 0.34 | 0.51 | 0.26 |
| Commits; recovery; the client | 0.06; 0.00; 0.20 | 0.11; 0.00; 0.18 | 0.09; 0.40; 0.37 | 0.13; 0.00; 0.27 | 0.05; 0.29; 0.26 | 0.07; 4.19; 0.28 | 0.08; 0.00; 0.22 |
| **Share of all delays on the worst machine; on the worst six** | 2%; 10% | 3%; 12% | 2%; 9% | 4%; 15% | 2%; 8% | 3%; 13% | 2%; 8% |
| The worst machine: steal, link in MB/s | vm-280: 4%, 328 | vm-193: 16%, 93 | vm-265: 1%, 244 | vm-59: 58%, 112 | vm-272: 1%, 340 | vm-176: 1%, 276 | vm-65: 1%, 312 |
| MB per task, divided by the scale: fetched; on workers' links; on the store's | 3.0; 3.3; 0.6 | 6.1; 6.4; 0.6 | 2.6; 2.9; 0.7 | 5.1; 5.4; 0.7 | 2.7; 3.0; 0.5 | 5.5; 5.8; 0.5 | 2.9; 3.2; 0.4 |
| Worker-leader messages per task; CPU ms per task | 7.0; 73.5 | 8.3; 100.6 | 6.9; 72.3 | 8.4; 95.5 | 7.0; 70.2 | 8.2; 92.9 | 6.9; 72.5 |

The first six columns pool to 1,495 runs each. Latency is 5.3 / 12.0 s, against 6.7 / 18.8 s for 0.5.0 and a limit of 3.4 / 5.5 s: 1.6 times the limit at p50, and 2.2 times at p99.
0.5.0 itself is faster here than [on the earlier machines](where-the-time-goes.md), where it had 2.50 / 7.11. So of the step from 4.59 to 3.61, about two thirds is these machines and seeds.

**The machines still mostly wait:** they use a fifth of their CPUs and a sixth of their links. I traced the 32 slowest runs of seed 1301, with both ends of each long fetch.

| Runs | What they waited for | What is left to try |
|---|---|---|
| 13 | Seismology: up to 2.5 s for slots during a burst, and then 1 GB on one link | Nothing in placement, [as before](slot-waits.md#what-stands-in-the-way) |
| 5 | Another join of 0.8 to 1 GB | The same |
| About 6 | A join of 150 to 360 MB at 40 to 85 MB/s. Most had a source whose host withheld 0.6 to 0.9 cores just then. | Steal time as a signal of speed. Its persistence was not measured. |
| The rest | A slot, for up to 8.8 s, or several shorter fetches | A chain with 40 MB to return leaves its home only to save over 4 s. Halving that weight lost in the simulator. |

The simulator predicts 1.6 to 1.7 / 3.7 for these settings, so the machines show no cause that it lacks at this size.

## The larger measurements

|  | The brief itself, 1351 | Scaled, 1311 | 0.5.0, scaled, 1311 | Stopped machines, 1321 | 4,000 workers, 1331 | The continent, 1341 |
| --- | --- | --- | --- | --- | --- | --- |
| Runs; offered slot time | 1224; 84% | 1174; 76% | 1174; 76% | 794; 64% | 3220; 81% | 6541; 33% |
| Failed, wrong or unfinished runs | unfinished 38, unread 1 | 0 | 0 | 0 | 0 | 0 |
| Latency, p50 / p99, s | 14.94 / inf | 4.64 / 10.65 | 4.60 / 11.97 | 4.66 / 14.16 | 7.40 / 24.18 | 3.49 / 5.96 |
| Limit, p50 / p99, s | 3.53 / 8.60 | 3.32 / 6.14 | 3.32 / 6.14 | 3.34 / 6.14 | 3.36 / 6.14 | 3.02 / 4.65 |
| **Slowdown, p50 / p99** | **4.74 / inf** | **1.40 / 2.37** | **1.40 / 2.71** | **1.39 / 3.33** | **2.26 / 5.75** | **1.09 / 1.75** |
| Slowdown, p90 / maximum | 13.42 / inf | 1.86 / 2.79 | 2.01 / 3.46 | 2.04 / 4.54 | 3.87 / 11.26 | 1.45 / 5.43 |
| The limit's slowdown | 1.01 / 2.28 | 1.00 / 1.01 | 1.00 / 1.01 | 1.00 / 1.01 | 1.00 / 1.00 | 1.00 / 1.00 |
| Ideal slowdown, without links | 1.00 / 1.61 | 1.00 / 1.36 | 1.00 / 1.36 | 1.00 / 1.56 | 1.00 / 1.67 | 1.00 / 1.01 |
| Runs active when workers stopped; their delay, p50 / maximum, s |  |  |  | 79; 4.3 / 9.5 |  |  |
| Likewise, when store machines stopped |  |  |  | 59; 2.0 / 4.9 |  |  |
| A worker's mean link, MB/s | 329 | 297 | 305 | 288 | 330 | 335 |
| **Wide runs:** when 50% / 90% / all of a stage's workers had finished, s | 295 runs of 1500 tasks or more | 303 runs of 1500 tasks or more | 305 runs of 1500 tasks or more | 229 runs of 1500 tasks or more | 799 runs of 1500 tasks or more |  |
| First wide stage | 11.3 / 14.2 / 18.5 | 1.8 / 2.2 / 2.7 | 1.6 / 2.0 / 2.8 | 1.7 / 2.0 / 2.6 | 2.5 / 3.4 / 5.7 |  |
| Last wide stage | 14.2 / 17.9 / 25.6 | 3.1 / 3.6 / 4.2 | 2.9 / 3.3 / 4.2 | 3.1 / 3.4 / 3.9 | 4.2 / 5.1 / 8.3 |  |
| First merge | 19.0 / 24.1 / 30.4 | 4.2 / 4.5 / 4.8 | 4.0 / 4.3 / 4.9 | 4.0 / 4.3 / 4.5 | 6.4 / 7.4 / 9.6 |  |
| The run's end; its critical path | 33.3; 4.1 | 6.9; 4.1 | 7.2; 4.1 | 6.6; 4.2 | 13.1; 4.2 |  |
| The last chain was last because of | slot or executor 193, fetch 96, commit or save 6 | slot or executor 277, fetch 10, more work 11, commit or save 1, fault 4 | slot or executor 249, fetch 39, more work 14, commit or save 1, fault 2 | slot or executor 187, fetch 4, more work 19, fault 19 | slot or executor 766, fetch 6, more work 1, slow function 22, commit or save 3, fault 1 |  |
| **Slot time:** in functions | 65% | 77% | 78% | 65% | 78% | 21% |
| Idle while a task fetches | 26% | 2% | 3% | 2% | 1% | 0% |
| Idle while tasks wait elsewhere | 9% | 13% | 9% | 17% | 21% | 3% |
| Idle with no task ready | 0% | 8% | 10% | 16% | 0% | 76% |
| Functions' time over their durations | 1.010 | 1.002 | 1.003 | 1.002 | 1.025 | 1.002 |
| **Workers:** CPU, link out / in, disk, steal | 62%, 62% / 58%, 1%, 7% | 34%, 14% / 14%, 1%, 4% | 35%, 16% / 16%, 1%, 5% | 29%, 12% / 11%, 1%, 5% | 77%, 2% / 2%, 0%, 4% | 19%, 4% / 3%, 1%, 3% |
| Their maxima | 79%, 222% / 107%, 7%, 56% | 59%, 32% / 36%, 2%, 34% | 51%, 28% / 57%, 4%, 57% | 43%, 24% / 23%, 3%, 32% | 91%, 4% / 8%, 1%, 47% | 32%, 9% / 8%, 4%, 31% |
| Store machines | 71%, 35% / 37%, 22%, 8% | 24%, 3% / 3%, 8%, 3% | 22%, 2% / 3%, 9%, 5% | 20%, 2% / 2%, 6%, 2% | 68%, 3% / 2%, 15%, 10% | 35%, 1% / 1%, 14%, 5% |
| Their maxima | 79%, 55% / 68%, 38%, 47% | 60%, 10% / 14%, 41%, 48% | 54%, 7% / 11%, 47%, 50% | 53%, 6% / 7%, 26%, 27% | 80%, 5% / 2%, 35%, 37% | 38%, 3% / 1%, 17%, 10% |
| Client machines | 40%, 0% / 40%, 0%, 3% | 6%, 0% / 3%, 0%, 2% | 6%, 0% / 2%, 0%, 1% | 5%, 0% / 2%, 0%, 1% | 19%, 0% / 0%, 0%, 10% | 11%, 0% / 0%, 0%, 1% |
| **Mean critical path, s:** functions; beyond their durations | 3.18; 0.06 | 3.30; 0.01 | 3.25; 0.04 | 3.33; 0.01 | 3.19; 0.35 | 2.99; 0.01 |
| Waiting for a slot; at fan-outs | 11.40; 6.86 | 1.24; 0.69 | 1.14; 0.55 | 1.12; 0.63 | 2.91; 1.40 | 0.39; 0.14 |
| Waiting for an executor (0.5.0 counts it in the row above) | 0.04 | 0.02 | 0.00 | 0.02 | 0.30 | 0.03 |
| Fetching; at reductions; at fan-outs | 4.83; 2.55; 1.26 | 0.09; 0.04; 0.03 | 0.34; 0.17; 0.12 | 0.10; 0.05; 0.04 | 0.21; 0.15; 0.05 | 0.02; 0.01; 0.01 |
| Loading code and inputs | 0.10 | 0.04 | 0.00 | 0.05 | 0.76 | 0.03 |
| Saving results | 0.79 | 0.06 | 0.10 | 0.09 | 0.07 | 0.01 |
| Commits; recovery; the client | 0.40; 0.10; 0.36 | 0.10; 0.02; 0.16 | 0.14; 0.02; 0.13 | 0.11; 0.27; 0.16 | 0.39; 0.01; 0.38 | 0.05; 0.00; 0.04 |
| **Slowest 2%, s:** functions; beyond their durations | 2.41; 0.03 | 2.73; 0.01 | 3.06; 0.12 | 3.04; 0.01 | 2.27; 1.08 | 2.30; 0.03 |
| Waiting for a slot; at fan-outs | 52.65; 28.81 | 3.07; 2.08 | 3.21; 2.08 | 1.82; 1.35 | 6.57; 2.61 | 1.52; 0.59 |
| Waiting for an executor (0.5.0 counts it in the row above) | 0.01 | 0.00 | 0.00 | 0.01 | 0.87 | 0.07 |
| Fetching; at reductions; at fan-outs | 11.41; 8.68; 1.51 | 0.17; 0.13; 0.03 | 1.72; 1.10; 0.44 | 0.20; 0.10; 0.02 | 1.23; 0.94; 0.28 | 0.07; 0.03; 0.01 |
| Loading code and inputs | 0.07 | 0.05 | 0.00 | 0.05 | 2.31 | 0.10 |
| Saving results | 0.35 | 0.08 | 0.18 | 0.03 | 0.14 | 0.04 |
| Commits; recovery; the client | 0.31; 0.00; 0.69 | 0.12; 0.35; 0.41 | 0.31; 0.20; 0.38 | 0.30; 5.39; 0.29 | 0.85; 0.07; 0.66 | 0.09; 0.00; 0.07 |
| **Share of all delays on the worst machine; on the worst six** | 1%; 7% | 1%; 7% | 12%; 39% | 2%; 7% | 11%; 42% | 4%; 17% |
| The worst machine: steal, link in MB/s | vm-147: 29%, 191 | vm-79: 0%, 304 | vm-108: 57%, 83 | vm-144: 14%, 194 | vm-213: 7%, 330 | vm-65: 3%, 269 |
| MB per task, divided by the scale: fetched; on workers' links; on the store's | 7.2; 7.6; 0.2 | 10.3; 11.8; 0.2 | 13.1; 13.4; 0.2 | 9.7; 11.6; 0.2 | 16.8; 28.2; 3.3 | 100.4; 201.1; 3.0 |
| Worker-leader messages per task; CPU ms per task | 8.6; 103.5 | 6.7; 25.1 | 7.0; 25.8 | 7.2; 26.8 | 8.3; 15.1 | 4.2; 15.3 |

In the last column, the slowdowns and critical paths are those of the small runs. Slot time omits unfinished runs.

### The brief itself

**The links were the limit.** The arrivals were 15,750 tasks/s, and a task fetched 7.2 MB. That needs 244 MB/s into and out of each of 465 VMs. From second 20 to 110 the median VM moved 160 to 220 MB/s
each way, with 2.5 of its 4 cores busy, most of that outside Caravel's worker. Its plain TCP test gave 329 MB/s. So the cluster committed about 12,000 tasks/s, and the queue grew:
the median slowdown was 2.5 in the first 5 s, and 6 to 8 after a minute. Runs of under 250 tasks had 3.2 / 15.9. There was no election or suspicion.

- Runs above 1,500 tasks double the bytes per task. In the simulator, Montage is 8% of the tasks and half of the bytes, and a task fetches 5.2 MB. Why machines fetched 7.2 was not traced.
  The workers evicted 8.9 TB of the 10.2 TB that they fetched, so repeated fetches of evicted copies are the first suspect. The simulator has no memory limit.
- The workers of one VM do not know that they share a link. Each orders only its own transfers, and placement prices their links separately.
- With a VM for each worker, the need would be 113 MB/s. That takes over 1,000 VMs, and at most 500 were available.

**38 runs were unfinished 45 s after the last arrival,** although the links were nearly idle after second 130. The leaders had 1,416,277 commits, with any recomputations, for 1,417,378 tasks. Most of the 38 still ran a few.
One VM's tunnel had partly failed, and it never reported its samples. Its workers were not suspected, and committed a few tasks until the end.
That the 38 waited for it is likely but unconfirmed, since the record has no placement for an unfinished run. [N975](bugs/N975.md) lists it.

### The peak, scaled

Slow machines no longer decide the tail: the worst had 1% of the delays, against 12% with 0.5.0, whose worst had lost 57% of its CPU time. In this release's measurement none lost over 34%.
The median did not move. It waits 1.2 s for slots, as with real payloads. Runs of under 80 tasks have 1.26 at p50, and those of over 2,500 have 1.71.
In those, the median task waits 0.16 s and the slowest 1% over 2.7 s, and the run ends with its slowest chain.

### Stopped machines

The delays are against the ideal, so they include the usual 1.3 s. The slowest runs spent 4 to 7 s on recovery: 2 s of silence, and then the recomputation of a group's chains on a fleet at 80% load.
Groups probably make that longer, because a merge loses all its inputs with its worker. The 15 increments of the replicas' terms are the elections after the store machines stopped.

### 4,000 workers

**The VMs were short of CPU,** with 128 slots on 4 cores: 77% busy, and 68% on the store's. A task opened 0.55 connections and started 0.4 executors, and on the critical path it spent 0.76 s on loading.
Commits took 50 to 500 ms. The median run was slower than with 0.5.0 on other machines, at 75% load against 81% here; this release's [CPU time per task](release-timings-0.6.md) is the likely cause.

Starting 4,000 workers at once on 48 shards opens 192,000 connections. For about 60 s the store did not answer every status probe, and the first reading of the counters timed out.
So the messages per task include that start, and overstate the 24%. With [subsets](worker-subsets.md), each worker still registers with every shard.

### The continent

The run took 271 s: 88 s to build and submit, and 182 s for 1,006,890 tasks, or 5,500 per second. That is [as predicted](continent.md), from its one leader. The workers' slots were idle for three quarters of the measurement.
