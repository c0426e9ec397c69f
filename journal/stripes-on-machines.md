# Stripes and the placement fixes on 91 machines

**Saving is 3 to 36% shorter, and slowdown has not changed beyond the noise.** Pooled over three seeds, the completed runs have 2.05 at p50 and 5.11 at p99, against 2.07 and 4.80 before.
Six results of one measurement were not read in time, so by the benchmark's rule its p99 is infinite. [The question](real-payloads-on-machines.md#the-question-after-stripes) was written first.

## Method

80 worker VMs, 9 store VMs and 2 client VMs of 4 cores, with encryption and a worker killed every 10 s. "Before" is a6ee711a, and "after" is 3910b3bf.
The order was after, before, before, after, after, before. Links had 250 to 280 MB/s, and the workers' steal time was 8 to 11%, up to 46%. It cost 67 core-hours.

```sh
python -m benchmarks.scale_out --role $ROLE --host $HOSTNAME --coordinator client-0 --machines 91 --key $SECRET \
    --rate 1200 --scale 1 --duration 40 --max-run-size 600 --timeout 30 --touch-memory 6 --seed 641 --record real.record
```

This is a third of the main job, and its largest join has about half the bytes. So its figures cannot be compared with [those of 280 machines](where-the-time-goes.md), which define the rows.
The first column also traced its saves, with `experiments/striped-outputs/shim`.

|  | After, seed 641 | After, 642 | After, 643 | Before, 641 | Before, 642 | Before, 643 |
| --- | --- | --- | --- | --- | --- | --- |
| Runs; offered slot time | 245; 72% | 239; 69% | 268; 87% | 245; 72% | 239; 69% | 268; 87% |
| Failed, wrong or unfinished runs | unfinished 6 | 0 | 0 | 0 | 0 | 0 |
| Latency, p50 / p99, s | 6.58 / inf | 5.50 / 11.95 | 7.63 / 17.38 | 6.53 / 16.76 | 5.84 / 14.31 | 7.71 / 16.51 |
| Limit, p50 / p99, s | 3.30 / 5.08 | 3.30 / 5.31 | 3.30 / 5.36 | 3.29 / 5.08 | 3.31 / 5.32 | 3.29 / 5.30 |
| **Slowdown, p50 / p99** | **2.08 / inf** | **1.72 / 3.17** | **2.36 / 6.66** | **2.07 / 4.80** | **1.81 / 4.24** | **2.33 / 5.76** |
| Slowdown, p90 / maximum | 3.20 / inf | 2.60 / 3.42 | 3.81 / 7.68 | 3.34 / 5.03 | 2.60 / 6.48 | 3.65 / 6.64 |
| The limit's slowdown | 1.01 / 1.36 | 1.01 / 1.40 | 1.01 / 1.50 | 1.01 / 1.32 | 1.01 / 1.43 | 1.01 / 1.48 |
| Ideal slowdown, without links | 1.00 / 1.64 | 1.00 / 1.32 | 1.02 / 2.08 | 1.00 / 1.64 | 1.00 / 1.32 | 1.02 / 2.08 |
| A worker's mean link, MB/s | 249 | 279 | 265 | 277 | 266 | 273 |
| **Wide runs:** when 50% / 90% / all of a stage's workers had finished, s | 79 runs of 200 tasks or more | 89 runs of 200 tasks or more | 106 runs of 200 tasks or more | 83 runs of 200 tasks or more | 89 runs of 200 tasks or more | 106 runs of 200 tasks or more |
| First wide stage | 2.2 / 3.1 / 3.4 | 1.7 / 2.1 / 2.3 | 2.8 / 3.4 / 3.9 | 2.3 / 3.1 / 3.4 | 1.7 / 2.1 / 2.4 | 2.7 / 3.4 / 3.9 |
| Last wide stage | 4.1 / 5.1 / 5.4 | 3.3 / 4.0 / 4.3 | 4.8 / 5.7 / 6.1 | 3.9 / 4.9 / 5.4 | 3.4 / 4.2 / 4.6 | 4.5 / 5.5 / 6.0 |
| First merge | 5.1 / 6.0 / 6.3 | 4.3 / 5.1 / 5.3 | 6.3 / 7.0 / 7.2 | 5.1 / 6.0 / 6.3 | 4.4 / 5.2 / 5.5 | 6.0 / 7.0 / 7.0 |
| The run's end; its critical path | 8.3; 3.5 | 6.8; 3.5 | 9.2; 3.4 | 8.2; 3.4 | 6.8; 3.5 | 8.9; 3.4 |
| The last chain was last because of | slot or executor 52, fetch 18, more work 3, commit or save 2, fault 4 | slot or executor 54, fetch 24, more work 5, commit or save 1, fault 5 | slot or executor 65, fetch 30, more work 2, commit or save 6, fault 3 | slot or executor 55, fetch 17, more work 4, commit or save 3, fault 4 | slot or executor 58, fetch 18, more work 6, commit or save 4, fault 3 | slot or executor 69, fetch 19, more work 5, commit or save 9, fault 4 |
| **Slot time:** in functions | 71% | 70% | 84% | 74% | 70% | 85% |
| Idle while a task fetches | 7% | 7% | 7% | 8% | 8% | 6% |
| Idle while tasks wait elsewhere | 16% | 14% | 9% | 14% | 14% | 9% |
| Idle with no task ready | 5% | 10% | 0% | 4% | 9% | 0% |
| Functions' time over their durations | 1.002 | 1.002 | 1.002 | 1.002 | 1.002 | 1.002 |
| **Workers:** CPU, link out / in, disk, steal | 22%, 24% / 20%, 1%, 10% | 20%, 19% / 17%, 0%, 8% | 25%, 29% / 24%, 0%, 11% | 23%, 25% / 20%, 0%, 10% | 21%, 23% / 19%, 1%, 9% | 25%, 28% / 24%, 0%, 9% |
| Their maxima | 31%, 55% / 62%, 3%, 37% | 33%, 33% / 58%, 4%, 35% | 38%, 91% / 59%, 2%, 46% | 36%, 58% / 55%, 3%, 43% | 34%, 60% / 74%, 6%, 31% | 36%, 53% / 58%, 8%, 38% |
| Store machines | 54%, 48% / 57%, 23%, 12% | 50%, 36% / 40%, 21%, 8% | 62%, 47% / 57%, 30%, 14% | 55%, 50% / 54%, 23%, 11% | 49%, 37% / 42%, 22%, 12% | 60%, 50% / 61%, 28%, 13% |
| Their maxima | 59%, 80% / 91%, 37%, 33% | 59%, 47% / 51%, 24%, 16% | 69%, 62% / 82%, 51%, 58% | 61%, 110% / 106%, 38%, 37% | 54%, 44% / 51%, 30%, 35% | 70%, 67% / 120%, 44%, 51% |
| Client machines | 36%, 0% / 59%, 1%, 21% | 31%, 0% / 47%, 0%, 12% | 41%, 0% / 61%, 0%, 9% | 42%, 0% / 82%, 0%, 10% | 28%, 0% / 43%, 0%, 7% | 42%, 0% / 73%, 1%, 8% |
| **Mean critical path, s:** functions; beyond their durations | 3.06; 0.01 | 3.08; 0.01 | 3.04; 0.01 | 3.06; 0.01 | 3.09; 0.00 | 3.06; 0.01 |
| Waiting for a slot; at fan-outs | 1.83; 1.02 | 1.16; 0.64 | 2.44; 1.50 | 1.82; 1.05 | 1.31; 0.72 | 2.47; 1.62 |
| Waiting for an executor ("before" counts it in the row above) | 0.03 | 0.02 | 0.02 | 0.00 | 0.00 | 0.00 |
| Fetching; at reductions; at fan-outs | 0.99; 0.62; 0.27 | 1.01; 0.62; 0.25 | 1.19; 0.48; 0.37 | 1.04; 0.60; 0.27 | 1.04; 0.60; 0.28 | 0.93; 0.50; 0.25 |
| Loading code and inputs | 0.03 | 0.03 | 0.03 | 0.03 | 0.03 | 0.02 |
| Saving results | 0.56 | 0.28 | 0.99 | 0.78 | 0.44 | 1.02 |
| Commits; recovery; the client | 0.12; 0.05; 0.27 | 0.10; 0.08; 0.16 | 0.13; 0.16; 0.18 | 0.11; 0.12; 0.26 | 0.09; 0.06; 0.16 | 0.12; 0.13; 0.20 |
| **Slowest 2%, s:** functions; beyond their durations | 2.52; 0.00 | 2.26; 0.01 | 2.16; 0.05 | 2.53; 0.00 | 2.42; 0.00 | 2.08; 0.01 |
| Waiting for a slot; at fan-outs | 4.03; 1.98 | 0.82; 0.65 | 3.45; 2.77 | 2.71; 2.00 | 2.08; 1.27 | 3.01; 2.13 |
| Waiting for an executor ("before" counts it in the row above) | 0.02 | 0.03 | 0.04 | 0.00 | 0.00 | 0.00 |
| Fetching; at reductions; at fan-outs | 2.75; 2.07; 0.28 | 3.22; 2.43; 0.79 | 5.53; 0.73; 3.02 | 3.39; 2.76; 0.49 | 6.63; 4.11; 0.15 | 2.26; 0.85; 0.01 |
| Loading code and inputs | 0.04 | 0.03 | 0.05 | 0.02 | 0.03 | 0.03 |
| Saving results | 1.06 | 0.20 | 3.29 | 1.14 | 0.53 | 4.32 |
| Commits; recovery; the client | 0.11; 0.57; 0.19 | 0.06; 0.78; 0.25 | 0.17; 0.00; 0.28 | 0.11; 2.33; 0.40 | 0.06; 0.00; 0.32 | 0.16; 0.00; 0.24 |
| **Share of all delays on the worst machine; on the worst six** | 3%; 17% | 5%; 21% | 4%; 17% | 5%; 18% | 5%; 21% | 3%; 16% |
| The worst machine: steal, link in MB/s | vm-37: 30%, 281 | vm-89: 24%, 234 | vm-28: 26%, 170 | vm-76: 4%, 312 | vm-48: 25%, 112 | vm-59: 5%, 341 |
| MB per task, divided by the scale: fetched; on workers' links; on the store's | 3.1; 3.6; 1.0 | 3.2; 3.7; 0.9 | 3.5; 4.0; 1.1 | 3.4; 3.9; 1.0 | 3.5; 3.9; 0.9 | 3.7; 4.2; 1.2 |
| Worker-leader messages per task; CPU ms per task | 6.7; 90.3 | 6.5; 86.2 | 6.8; 90.2 | 6.6; 88.3 | 6.5; 88.0 | 6.7; 88.7 |

## What it shows

**The six unfinished runs had finished their tasks.** All were maps, read by one client machine. Its host withheld a third of its CPU time, its link had 174 MB/s, and it was still
receiving at that rate when the measurement ended, after 11.5 GB. With the old version that machine received 11.9 GB at 200 MB/s, and was done 10 s before the deadline.
So the cause is probably that machine. But one map of 5.7 s was still unread a minute later, while later ones in other processes were done. The new read window shrinks when the link has a queue,
whoever causes it, so it may be unfair between processes. That was not reproduced. The benchmark now reports such a run as `unread`.

**Typical results are saved a third sooner.** The median time of saving on the critical path, in seconds, over all seeds:

| | Before | After |
|---|---|---|
| Runs with one result, by shape | 0.33-0.46 | 0.21-0.32 |
| Maps | 1.74 | 1.50 |

That is 0.1 s of a run of 6 s. One measurement differs from the next by more.

**Saves now wait for other saves.** The store's links are 36 to 57% used on average, and a map arrives as a burst. In the traced measurement:

| Size, MB | Saves | Median, s | p90, s |
|---|---|---|---|
| Under 8, whole | 616 | 0.40 | 0.96 |
| 8 to 16, whole | 450 | 0.75 | 1.88 |
| 16 to 32, as stripes | 170 | 1.05-1.39 | 2.4-4.2 |
| 32 to 64, as stripes | 73 | 0.45-1.95 | 0.45-5.5 |

Most of these are tiles of maps. Choosing a shard took 0.05 s and a pin 0.03 s, so nearly all of the time is the transfer and its queue. The target of under 1 s in the slowest 2% held on one seed of three:
1.06, 0.20 and 3.29 s, against 1.14, 0.53 and 4.32 s. With 87% load, the store is the bottleneck of the tail.

**The placement fixes do not show,** as the simulator had predicted for most seeds: they concern the few joins that lose their collector. A task fetches 0.2 to 0.3 MB less.
Executors are 0.02 to 0.03 s of the critical path, so the wait of 1.2 to 2.4 s is for slots. It follows the offered load, from 69% to 87%.

## What stands in the way, in the order to try

1. **Waiting for slots,** which is 1.2 to 2.4 s where the ideal has almost none. [No new order or group width](slot-waits.md) reduced it. A third of it, in the simulator, is on an earlier owner, until a move.
2. **The store's links in a burst.** Each result crosses them three times, and once more when it is read. Delaying the third copy while a shard has a backlog needs space reserved for it, which is why 3 s [failed](results-across-shards.md).
   A bucket moves the bytes off those links, and has not run on machines.
3. **One link for a wide join,** which sets p99 at full size. The limit's own p99 is 2.34 there.

## What the changes cost elsewhere

a6ee711a and d669a779 alternately, on a 32-core VM that ran nothing else: 100 workers on loopback, with `--rate 1500 --scale 0.01 --duration 25 --seed 8207`. That is only 35 runs at 78% load.

| | Before | After |
|---|---|---|
| Slowdown, p50 | 1.51 (the VM's first run); 1.19; 1.17 | 1.25; 1.25; 1.25 |
| Slowdown, maximum | 2.28; 2.15; 2.14 | 2.18; 2.24; 2.14 |
| CPU time per task, ms | 10.0; 7.6; 7.3 | 8.1; 7.9; 7.9 |

So with small payloads the median may be 0.07 worse, and a task costs 4 to 8% more CPU time. The cause was not found. I suspected the two new placement rules, but the simulator gives
1.30 at p50 over 598 runs with both, without whole shared inputs, and without the rule for merges.

On the same VM, three times each: the exchange of 1 GB took 0.8 to 1.3 times its limit with `node[key]` and with a rechunk, at 200 x 200 and 500 x 500 pieces.
An in-memory array of 381 MiB took 1.7 to 2.0 times its limit, and a rolling window 3.0 to 3.6 times the CPU time of Dask's threads.
