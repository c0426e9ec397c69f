# A benchmark that its stand-in tasks cannot flatter

## Problem

- **The bound was wrong.** `compute_critical_path_s` returned the last task's path. A tiled map has many outputs, so its bound was that of an arbitrary chain.
- **The tasks were too easy.** They passed bare arrays of one repeated word, in graphs whose order gave their locality, and slept. A sleep goes on while its
  process is stopped, so a slow machine cost a task nothing. One `Affine` beside an array sends it through the store in 0.5.0, and no figure showed that.
- **No command said where the time went,** and a measurement on many machines needed an agreed start time and a cluster started by hand.

## The bound

Up to a tenth of the runs are affected, by a factor of up to 3. The ideal was simulated again. With the old bound it reproduces the published figures within 0.01.

| Load and seed | Ideal p50 / p99, old bound | Corrected |
|---|---|---|
| 1,000 workers, 403 | 1.00 / 1.83 | 1.00 / 1.67 |
| 701 | 1.00 / 1.76 | 1.00 / 1.61 |
| 702 | 1.00 / 1.61 | 1.00 / 1.44 |
| 256 workers, 603 | 1.00 / 2.19 | 1.00 / 2.03 |
| The same with overload | 1.42 / 3.45 | 1.39 / 2.99 |
| 200 workers, 405 | 1.00 / 1.49 | 1.00 / 1.40 |
| 128 workers, 711 | 1.01 / 2.92 | 1.00 / 2.92 |
| 128 workers, 3001 | 1.03 / 3.59 | 1.01 / 3.40 |
| 250 workers, 302 | 1.00 / 2.76 | 1.00 / 2.24 |
| 20 workers, 8101 | 1.02 / 3.04 | 1.01 / 2.11 |

Measured slowdowns cannot be corrected, because only their percentiles were kept. **Every earlier entry's slowdowns are upper bounds, and its ratios to the ideal
may err either way.** A measurement now keeps every run and task, in about 40 bytes per task on a small cluster.

## Payloads

Milliseconds for 15.7 MB on one core.

| Option | Write | Read | Verdict |
|---|---|---|---|
| One repeated word, hashed | 0.8 | 0.8 | It compresses. The reference must also hash every edge's bytes. |
| A random generator (SFC64), hashed | 6.8 | 0.8 | The reference would generate every byte again: 2.6 TB for one measurement with real payloads. |
| **The outer product of two random vectors, and its row sums** | 2.4 | 0.8 | Neither zlib nor xz shrinks it, and the reference needs only the vectors. |

The row sums miss a permutation of words inside a row. Any changed word, moved row, changed mask count or wrong origin changes the result. The CRS passes from
input to output and is checked only in the results, since reading rioxarray's costs 0.5 ms per input. A masked tile's mask, a third of its bytes, does compress.

## Time

A core per slot would be true, but 8 slots run on 4 cores. So a task sleeps in slices of 10 ms, each of which counts for at most 10.5 ms.

| `--slow-cpu` | 1 | 2 | 3 | 10 |
|---|---|---|---|---|
| A task of 1 s takes | 1.00 | 1.87 | 2.80 | 9.31 |
| One sleep of 1 s takes | 1.00 | 1.00 | 1.03 | 1.14 |

That misses a processor that is slow while it runs. So on separate machines each task also times a fixed computation of 0.1 ms, and takes longer by its ratio
to a reference. A faster processor gains nothing, so no run can beat its bound.

**The reference was first the workers' median, which was a wrong guess.** A VM's probe takes either 50 to 60 or 95 to 125 microseconds, and most VMs showed both
within 3 s, probably as the host's other hyperthread is used. With the median, functions took 1.10 and 1.14 times their durations, which raises a load of 80% to 90%.
A median in the fast mode would double most tasks. The reference is now the 90th percentile. That was decided on the ten machines below, before any measurement at full size.

## Separate machines

The question: does `benchmarks.scale_out` start, measure and end by itself on separate machines, how long does it take around the arrivals,
and how much does the CPU probe vary? Ten VMs of 4 cores answer that: six workers, three store machines and a client.

- A coordinator replaces the agreed start time. It creates the cluster from the machines that join, so a missing one costs 10 s instead of the measurement.
- With all replicas stopped in the middle of a measurement, every process ended by itself, and the record had 9 of 11 runs as unfinished.
- **Touching memory before the set-up was useless.** 10 GiB took 6 to 8 s, then 0.3 s at once afterwards, and 7 s again at the next measurement's start: the
  host reclaims free pages. The memory is now held until the start time is known.
- Today's mix needs about 150 CPU seconds to compute its expected results at full size, and `rasters` 18. The client machines do that during the arrivals, at the lowest priority.

`--rate 85 --scale 1 --max-run-size 100 --duration 25 --seed 812`, with kills, one measurement each, and the median as the reference. `main` is an early state of the
next release, which already keeps these types' pixels in memory. With 38 runs, p99 is the slowest.

|  | main, `caldera` | 0.5.0, `rasters` | main, `rasters` |
| --- | --- | --- | --- |
| Runs; offered slot time | 38; 80% | 38; 80% | 38; 80% |
| Failed, wrong or unfinished runs | 0 | 0 | 0 |
| Latency, p50 / p99, s | 4.61 / 9.86 | 23.07 / 38.32 | 6.24 / 10.39 |
| Limit, p50 / p99, s | 2.81 / 4.73 | 3.03 / 4.66 | 3.03 / 4.66 |
| **Slowdown, p50 / p99** | **1.63 / 3.17** | **7.36 / 19.45** | **2.11 / 3.15** |
| Slowdown, p90 / maximum | 2.66 / 3.17 | 15.22 / 19.45 | 2.92 / 3.15 |
| The limit's slowdown | 1.01 / 1.06 | 1.00 / 1.04 | 1.00 / 1.03 |
| Ideal slowdown, without links | 1.03 / 1.74 | 1.01 / 1.65 | 1.01 / 1.65 |
| A worker's mean link, MB/s | 406 | 421 | 441 |
| **Wide runs:** when 50% / 90% / all of a stage's workers had finished, s | 35 runs of 33 tasks or more | 35 runs of 33 tasks or more | 35 runs of 33 tasks or more |
| First wide stage | 1.7 / 1.8 / 1.8 | 4.0 / 4.5 / 4.5 | 2.3 / 2.7 / 2.7 |
| Last wide stage | 3.2 / 3.6 / 3.6 | 12.4 / 15.3 / 15.3 | 4.8 / 5.0 / 5.0 |
| First merge | 4.2 / 4.5 / 4.5 | 19.4 / 20.8 / 20.8 | 5.8 / 5.8 / 5.8 |
| The run's end; its critical path | 4.7; 2.8 | 23.1; 3.1 | 6.5; 3.1 |
| The last chain was last because of | slot or executor 16, fetch 5, more work 12, commit or save 1, fault 1 | slot or executor 6, fetch 1, commit or save 28 | slot or executor 14, fetch 6, more work 8, slow function 4, commit or save 1, fault 2 |
| **Slot time:** in functions | 86% | 69% | 87% |
| Idle while a task fetches | 3% | 4% | 3% |
| Idle while tasks wait elsewhere | 10% | 20% | 9% |
| Idle with no task ready | 1% | 8% | 0% |
| Functions' time over their durations | 1.001 | 1.144 | 1.095 |
| **Workers:** CPU, link out / in, disk, steal | 23%, 24% / 20%, 1%, 3% | 27%, 28% / 6%, 0%, 2% | 31%, 24% / 22%, 0%, 1% |
| Their maxima | 31%, 40% / 25%, 2%, 11% | 34%, 43% / 9%, 0%, 6% | 39%, 31% / 26%, 0%, 4% |
| Store machines | 23%, 14% / 14%, 7%, 1% | 79%, 41% / 93%, 22%, 6% | 15%, 7% / 7%, 6%, 2% |
| Their maxima | 25%, 15% / 19%, 7%, 2% | 81%, 44% / 100%, 24%, 8% | 15%, 9% / 7%, 6%, 5% |
| Client machines | 10%, 0% / 18%, 0%, 0% | 4%, 0% / 0%, 0%, 0% | 12%, 0% / 8%, 0%, 3% |
| **Mean critical path, s:** functions; beyond their durations | 2.70; 0.00 | 2.83; 0.45 | 2.98; 0.34 |
| Waiting for a slot or an executor; at fan-outs | 1.32; 0.70 | 2.33; 1.03 | 2.17; 1.19 |
| Fetching; at reductions; at fan-outs | 0.56; 0.36; 0.04 | 0.71; 0.50; 0.09 | 0.63; 0.40; 0.08 |
| Saving results | 0.24 | 1.21 | 0.13 |
| Commits; recovery; the client | 0.04; 0.21; 0.12 | 16.05; 0.07; 0.11 | 0.07; 0.13; 0.13 |
| **Slowest 2%, s:** functions; beyond their durations | 1.59; 0.00 | 1.73; 0.14 | 1.68; 0.18 |
| Waiting for a slot or an executor; at fan-outs | 2.24; 1.98 | 10.45; 10.36 | 3.37; 2.13 |
| Fetching; at reductions; at fan-outs | 1.48; 1.48; 0.00 | 2.62; 1.49; 1.13 | 0.31; 0.14; 0.18 |
| Saving results | 0.18 | 1.18 | 0.15 |
| Commits; recovery; the client | 0.02; 0.00; 0.03 | 17.31; 1.35; 0.12 | 0.03; 0.00; 0.03 |
| **Share of all delays on the worst machine; on the worst six** | 22%; 100% | 28%; 100% | 24%; 100% |
| The worst machine: steal, link in MB/s | vm-5: 3%, 465 | vm-6: 0%, 474 | vm-7: 3%, 399 |
| MB per task, divided by the scale: fetched; on workers' links; on the store's | 3.3; 4.9; 2.5 | 3.3; 8.8; 15.5 | 4.7; 6.3; 0.7 |
| Worker-leader messages per task; CPU ms per task | 5.9; 99.7 | 6.3; 299.3 | 6.3; 109.8 |

The new mix shows what the old one hid: 0.5.0 fills the store's links with intermediates, and 16 s of its mean critical path are those uploads.

On ten other VMs, with the 90th percentile as the reference and 8% steal time on the workers, functions took 1.055 times their durations. A measurement took
15 s before its arrivals, or 19 s with `rasters`, and 1.5 s after its last run.

## Not built

- Dask and Ray did not save their results, until [the timings of 0.6.0](release-timings-0.6.md#how-the-peers-save). `rasters` and a slow CPU have run on Dask, in a functional
  check only, and not on Ray. That check found that Dask cannot transfer a masked array of `uint16` with the default fill value, so the tiles set one.
- The limit is an estimate. It ignores broadcasts and reduction trees, so it is loose for those.
