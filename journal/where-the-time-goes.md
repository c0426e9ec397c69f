# Where the time goes, with real payloads on 280 machines

**The main job's slowdown is 1.95 at p50 and 4.59 at p99, against 2.50 and 7.11 for 0.5.0 on the same machines.** The targets, 1.4 and 2.5, are missed, and so is the first
milestone of 1.7 and 3.5. Those figures pool 1,551 runs of three seeds. With analysts' types it is 2.23 / 5.46, and 0.5.0 left 158 of 534 runs unfinished.

[The release's measurements](targets-on-machines.md) replace these.

## Method

250 worker VMs, 24 store VMs and 6 client VMs of 4 cores, with encryption and a worker killed every 10 s. "Now" is commit 51e4cddd, and 0.5.0 is a8faf9dc.
Each column is one measurement on a new store, in the order now, 0.5.0, now, 0.5.0 (`rasters`), 0.5.0, now, 0.5.0, now. Every completed run's result was checked.
Seeds 921 and 922 were chosen before any result. Traffic goes through a tunnel on the VMs' own cores, and their processors vary by up to a factor of 2.

```sh
python -m benchmarks.scale_out --role $ROLE --host $HOSTNAME --coordinator client-0 --machines 280 --key $SECRET \
    --rate 3750 --scale 1 --duration 50 --max-run-size 1500 --timeout 30 --touch-memory 6 --mix caldera --seed 812 --record real.record
```

**The limit** of a run is max(work / slots, its longest path). In that path, each input of a join of over 8 is computed on the join's worker or crosses its link at the measured mean rate,
and a result is sent once. It ignores all other transfers and all other runs. Slowdown divides by the path without transfers. [The docs](../docs/performance.md#where-does-the-time-go) define the other rows.

One later change bears on these figures: a blob's last copy starts after 0.5 s again, [not 3 s](results-across-shards.md). On one machine that added about 0.15 s to a map of 1 GB.

## The table

|  | Now, seed 812 | Now, 921 | Now, 922 | 0.5.0, 812 | 0.5.0, 921 | 0.5.0, 922 | Now, `rasters`, 812 | 0.5.0, `rasters`, 812 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Runs; offered slot time | 534; 78% | 518; 83% | 499; 75% | 534; 78% | 518; 83% | 499; 75% | 534; 78% | 534; 78% |
| Failed, wrong or unfinished runs | 0 | 0 | 0 | 0 | 0 | 0 | 0 | unfinished 158 |
| Latency, p50 / p99, s | 5.88 / 13.35 | 6.30 / 14.97 | 5.79 / 15.74 | 7.86 / 20.60 | 7.49 / 24.27 | 7.21 / 20.21 | 6.82 / 15.67 | 24.56 / inf |
| Limit, p50 / p99, s | 3.33 / 5.42 | 3.38 / 5.82 | 3.40 / 5.48 | 3.35 / 5.54 | 3.25 / 5.63 | 3.38 / 5.39 | 3.38 / 5.21 | 3.38 / 5.20 |
| **Slowdown, p50 / p99** | **1.93 / 4.14** | **2.04 / 4.59** | **1.86 / 4.67** | **2.62 / 7.40** | **2.46 / 7.36** | **2.40 / 6.03** | **2.23 / 5.46** | **7.94 / inf** |
| Slowdown, p90 / maximum | 3.11 / 6.73 | 3.27 / 5.03 | 3.06 / 5.50 | 4.34 / 9.86 | 4.79 / 8.63 | 3.94 / 7.43 | 3.58 / 7.83 | inf / inf |
| The limit's slowdown | 1.01 / 2.26 | 1.01 / 2.23 | 1.01 / 2.34 | 1.01 / 2.38 | 1.01 / 2.04 | 1.01 / 2.26 | 1.01 / 2.42 | 1.01 / 2.33 |
| Ideal slowdown, without links | 1.00 / 1.60 | 1.00 / 1.58 | 1.00 / 1.73 | 1.00 / 1.60 | 1.00 / 1.58 | 1.00 / 1.73 | 1.00 / 1.66 | 1.00 / 1.66 |
| A worker's mean link, MB/s | 332 | 339 | 315 | 309 | 385 | 332 | 300 | 319 |
| **Wide runs:** when 50% / 90% / all of a stage's workers had finished, s | 146 runs of 500 tasks or more | 152 runs of 500 tasks or more | 131 runs of 500 tasks or more | 146 runs of 500 tasks or more | 152 runs of 500 tasks or more | 131 runs of 500 tasks or more | 146 runs of 500 tasks or more | 60 runs of 500 tasks or more |
| First wide stage | 2.0 / 2.5 / 3.0 | 2.2 / 2.8 / 3.3 | 1.7 / 2.2 / 2.7 | 2.1 / 3.0 / 3.9 | 2.2 / 2.8 / 4.0 | 1.8 / 2.3 / 3.5 | 2.4 / 3.0 / 3.8 | 2.9 / 4.2 / 5.7 |
| Last wide stage | 3.4 / 4.2 / 4.8 | 3.8 / 4.6 / 5.5 | 3.1 / 3.6 / 4.5 | 3.7 / 4.8 / 6.3 | 3.8 / 4.6 / 6.5 | 3.0 / 3.9 / 5.6 | 4.0 / 4.8 / 5.8 | 6.1 / 7.9 / 10.4 |
| First merge | 4.6 / 5.2 / 5.8 | 5.1 / 5.8 / 6.4 | 4.4 / 5.0 / 5.5 | 5.7 / 7.2 / 8.4 | 5.9 / 6.9 / 8.7 | 5.2 / 6.3 / 7.0 | 5.6 / 6.7 / 7.3 | 10.1 / 12.1 / 13.8 |
| The run's end; its critical path | 7.7; 3.3 | 7.9; 3.3 | 7.1; 3.2 | 10.8; 3.3 | 10.6; 3.3 | 8.8; 3.2 | 9.1; 3.3 | 23.1; 3.5 |
| The last chain was last because of | slot or executor 99, fetch 41, more work 2, commit or save 2, fault 2 | slot or executor 111, fetch 32, more work 2, commit or save 3, fault 4 | slot or executor 86, fetch 36, more work 4, commit or save 1, fault 4 | slot or executor 72, fetch 65, more work 1, commit or save 5, fault 3 | slot or executor 64, fetch 76, more work 2, commit or save 7, fault 3 | slot or executor 61, fetch 60, more work 1, commit or save 7, fault 2 | slot or executor 90, fetch 38, more work 3, slow function 10, commit or save 1, fault 4 | slot or executor 20, fetch 18, commit or save 20, fault 2 |
| **Slot time:** in functions | 77% | 85% | 76% | 78% | 85% | 76% | 80% | 39% |
| Idle while a task fetches | 6% | 5% | 6% | 13% | 9% | 11% | 8% | 13% |
| Idle while tasks wait elsewhere | 14% | 10% | 14% | 9% | 6% | 11% | 11% | 31% |
| Idle with no task ready | 2% | 0% | 5% | 0% | 0% | 2% | 1% | 17% |
| Functions' time over their durations | 1.001 | 1.001 | 1.001 | 1.001 | 1.001 | 1.002 | 1.047 | 1.069 |
| **Workers:** CPU, link out / in, disk, steal | 22%, 17% / 14%, 1%, 4% | 25%, 20% / 17%, 1%, 5% | 22%, 17% / 15%, 1%, 5% | 30%, 32% / 29%, 1%, 7% | 30%, 27% / 25%, 0%, 6% | 28%, 26% / 24%, 1%, 7% | 33%, 24% / 22%, 0%, 6% | 40%, 32% / 27%, 0%, 7% |
| Their maxima | 43%, 33% / 50%, 10%, 28% | 47%, 60% / 71%, 22%, 29% | 42%, 37% / 137%, 8%, 23% | 44%, 77% / 62%, 14%, 51% | 43%, 67% / 76%, 5%, 56% | 44%, 66% / 81%, 15%, 52% | 53%, 48% / 71%, 5%, 25% | 56%, 90% / 78%, 17%, 50% |
| Store machines | 53%, 30% / 31%, 17%, 6% | 60%, 42% / 42%, 24%, 8% | 50%, 30% / 31%, 20%, 8% | 49%, 28% / 34%, 19%, 7% | 54%, 30% / 34%, 21%, 6% | 48%, 28% / 31%, 20%, 8% | 54%, 35% / 35%, 20%, 7% | 78%, 24% / 60%, 26%, 7% |
| Their maxima | 62%, 46% / 41%, 34%, 46% | 70%, 100% / 127%, 34%, 24% | 61%, 47% / 48%, 33%, 32% | 69%, 46% / 97%, 48%, 53% | 77%, 50% / 55%, 29%, 15% | 71%, 47% / 52%, 32%, 35% | 63%, 59% / 70%, 36%, 36% | 80%, 35% / 83%, 32%, 13% |
| Client machines | 23%, 0% / 43%, 0%, 1% | 30%, 0% / 61%, 0%, 3% | 24%, 0% / 44%, 0%, 7% | 23%, 0% / 40%, 0%, 1% | 28%, 0% / 39%, 0%, 2% | 24%, 0% / 49%, 0%, 3% | 29%, 0% / 47%, 0%, 3% | 10%, 0% / 4%, 0%, 1% |
| **Mean critical path, s:** functions; beyond their durations | 2.97; 0.00 | 2.98; 0.01 | 2.98; 0.01 | 2.92; 0.01 | 2.91; 0.01 | 2.92; 0.01 | 2.99; 0.27 | 2.75; 0.27 |
| Waiting for a slot or an executor; at fan-outs | 1.41; 0.80 | 1.75; 0.98 | 1.35; 0.73 | 1.57; 0.81 | 1.69; 0.88 | 1.24; 0.68 | 1.91; 1.09 | 2.33; 1.07 |
| Fetching; at reductions; at fan-outs | 1.25; 0.73; 0.29 | 1.14; 0.73; 0.24 | 1.19; 0.69; 0.32 | 2.99; 1.78; 0.87 | 2.86; 1.65; 0.83 | 2.69; 1.60; 0.80 | 1.55; 0.86; 0.34 | 2.42; 1.29; 0.62 |
| Loading code and inputs | 0.03 | 0.03 | 0.03 | 0.00 | 0.00 | 0.00 | 0.06 | 0.00 |
| Saving results | 0.46 | 0.59 | 0.42 | 0.91 | 1.00 | 0.78 | 0.42 | 4.00 |
| Commits; recovery; the client | 0.07; 0.05; 0.21 | 0.08; 0.06; 0.21 | 0.07; 0.05; 0.22 | 0.08; 0.10; 0.15 | 0.10; 0.06; 0.14 | 0.09; 0.08; 0.14 | 0.10; 0.02; 0.21 | 9.18; 0.32; 0.22 |
| **Slowest 2%, s:** functions; beyond their durations | 1.82; 0.02 | 1.64; 0.00 | 1.85; 0.00 | 1.97; 0.01 | 1.96; 0.01 | 2.62; 0.01 | 2.36; 0.33 | 2.36; 0.23 |
| Waiting for a slot or an executor; at fan-outs | 3.51; 1.20 | 2.44; 0.12 | 2.07; 0.85 | 2.00; 0.59 | 4.70; 1.15 | 3.35; 1.10 | 4.22; 0.48 | 2.08; 0.39 |
| Fetching; at reductions; at fan-outs | 2.00; 1.58; 0.42 | 1.83; 1.71; 0.08 | 3.63; 2.56; 0.04 | 8.58; 5.64; 1.67 | 5.79; 4.29; 0.75 | 7.01; 4.35; 1.64 | 5.73; 2.18; 0.37 | 0.62; 0.50; 0.11 |
| Loading code and inputs | 0.09 | 0.11 | 0.06 | 0.00 | 0.00 | 0.00 | 0.13 | 0.00 |
| Saving results | 0.79 | 1.12 | 1.09 | 1.78 | 3.73 | 3.16 | 1.39 | 10.15 |
| Commits; recovery; the client | 0.06; 0.00; 0.42 | 0.02; 0.99; 0.28 | 0.04; 0.50; 0.34 | 0.08; 1.46; 0.17 | 0.09; 0.86; 0.14 | 0.14; 0.79; 0.17 | 0.10; 0.00; 0.22 | 46.41; 0.00; 0.19 |
| **Share of all delays on the worst machine; on the worst six** | 2%; 8% | 2%; 9% | 2%; 10% | 2%; 9% | 4%; 17% | 4%; 13% | 2%; 7% | 2%; 10% |
| The worst machine: steal, link in MB/s | vm-226: 0%, 467 | vm-174: 1%, 506 | vm-80: 10%, 218 | vm-134: 51%, 115 | vm-267: 56%, 135 | vm-267: 52%, 124 | vm-79: 7%, 317 | vm-267: 45%, 87 |
| MB per task, divided by the scale: fetched; on workers' links; on the store's | 3.0; 3.4; 0.7 | 3.5; 3.8; 0.7 | 3.0; 3.3; 0.7 | 5.5; 5.8; 0.7 | 5.5; 5.8; 0.7 | 5.2; 5.5; 0.6 | 4.2; 4.5; 0.6 | 5.8; 6.6; 1.3 |
| Worker-leader messages per task; CPU ms per task | 7.8; 78.8 | 7.8; 82.0 | 7.9; 81.0 | 8.2; 99.1 | 8.1; 93.8 | 8.3; 98.4 | 8.2; 109.8 | 12.2; 163.4 |

Pooled, latency is 6.0 / 14.7 s against a limit of 3.4 / 5.6 s: 1.8 times the limit at p50, and 2.6 times at p99.

## What it shows

**The machines still mostly wait.** Workers use a quarter of their CPUs and a fifth of their links. No machine has over 2% of the delays.

**Bytes are no longer the main cause.** A task fetches 3.0 to 3.5 MB instead of 5.2 to 5.5, which meets the target of 3.5. With `rasters` it is 4.2, of which 2.1 cross the borders of groups.
Fetching fell from 2.7-3.0 s of the mean critical path to 1.1-1.3 s, and saving from 0.8-1.0 s to 0.4-0.6 s.

**The typical run waits for slots,** for 1.4 to 1.8 s, as long as before. Meanwhile 10 to 14% of the slots are idle. A group needs eight slots on one worker, and the free ones are scattered.
Over half of the wait is at fan-outs, and a slot or an executor is why the last chain was last in about 70% of the wide runs. A task starts 0.35 executors. The records do not tell the two apart.

**The tail is one shape.** Seismology, 1,100 independent tasks and one join of 1 GB, is 5.5% of the runs and 24 of the slowest 31. Without it, p99 is 3.88. Its median run, in seconds from the submission:

| | Half of the inputs commit | 90% | The last | The join starts | It ends | Its 60 MB are saved |
|---|---|---|---|---|---|---|
| Now | 1.04 | 1.55 | 2.24 | 3.44 | 4.19 | 5.32 |
| 0.5.0 | 1.01 | 1.53 | 2.16 | 4.00 | 4.75 | 5.91 |

Its longest path is 1.55 s, and its limit about 3.6 s. So the limit's own p99 slowdown on these links is 2.34, and the target of 2.5 leaves this shape 0.25 s.

## What stands in the way, in the order to try

1. **One blob is saved through one chain of replicas.** 60 MB take 1.1 s, where the link needs 0.2. That is 0.6 of Seismology's slowdown, and why saving takes 0.8 to 1.1 s in the slowest 2%, against a target of 1 s. Stripes over several shards are untried.
2. **Waiting for slots.** Suspension gains 0.07 to 0.10 at p50 in the model, and exact loads 0.04 in the simulator, so neither closes it. [Neither do narrower groups or other orders](slot-waits.md).
3. **A join of 1 GB runs at the rate of one link,** and the collector is rarely among the fastest. In the model, sampling from the fastest machines gains only if some are much faster. Without windows such a join was [14% faster](real-payloads-on-machines.md).
4. **`rasters` has fetches of 8 and 14 s in two small shuffles,** which were not traced.
5. The client's part rose from 0.14 to 0.21 s. The [partition](graph-partition.md) explains under 0.01 s of that on the mean run; the rest was not traced.

## What the gains cost elsewhere

0.5.0 and 1acf4e3d alternately, three times each, on a 32-core VM that ran nothing else.

| | 0.5.0 | Now |
|---|---|---|
| 100 workers on loopback at scale 0.01 and 79% load, seed 8207: slowdown p50 / p99 | 1.13 / 1.97; 1.12 / 2.02 | 1.14 / 1.99; 1.13 / 2.05 |
| Its third pair, while the VM's CPUs waited 127 s and 257 s for the host | 1.38 / 2.50 | 2.03 / 3.56 |
| Its CPU time per task in the first two pairs, ms | 9.9; 9.4 | 10.6; 10.1 |
| No-op tasks/s, with `--runs 160`; CPU µs per task | 44,100-50,600; 304-331 | 45,400-46,700; 341-347 |
| A chain of 1,000 no-ops, s | 1.25-1.34 | 1.29-1.60 |
| A chain of 200 arrays of 30 MB, s | 1.87-1.91 | 1.78-2.19 |
| A fan-out and join of 5,000, s | 0.33-0.40 | 0.39-0.44 |
| A join of 2,000 arrays of 1 MB, s | 0.97-1.13 | 1.09-1.46 |
| Building and compiling 6,000 plain tasks, ms | 103-133 | 144-185 |

So tasks with small payloads pay about 8% more CPU time, mostly in the workers and the leader, and a large graph 7 µs per task for its partition. I accept that for the main job's gain.
The target for the first row, 1.06 and 7 ms, is now further away.
