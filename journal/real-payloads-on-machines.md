# Real payloads on separate machines

## The first question

Groups, homes, collectors, speeds, remainders and spread results were each judged on one machine, where 20 workers saturate the 32 cores and the store has three hosts.
Do they hold together where each worker has its own CPU and link and there are many shards, and which delay is the largest then?
A third of the main job's size answers that: 80 worker machines, 9 store machines and 2 client machines.

`--rate 1200 --max-run-size 600 --duration 40 --seed 601`, 245 runs at 74% load, links of about 280 MB/s, and 9% steal time. Each row is one measurement.

| | Slowdown, p50 / p99 | MB per task | Critical path, s: waiting; fetching; saving |
|---|---|---|---|
| 0.5.0 | 2.44 / 7.38 | 5.5 | 1.20; 2.51; 1.40 |
| The first homes and collectors (7057af43) | 2.36 / 5.80 | **6.5** | 1.62; 2.02; 0.98 |
| The model's design on these arrivals, at 220 MB/s | 1.60 / 2.96 | 3.9 | 1.07; 0.78; none |

**They did not hold together: bytes rose.** `experiments/real-payloads-on-machines/split_transfers.py` showed why. Of the groups with eight or more tasks, 14% ran on one worker
and 38% on five or more, exactly as in 0.5.0. Merges inside groups moved 2.6 MB per task, where the partition needs none. Leaving a home was too cheap, above all at a run's first fan-out,
whose sizes are unknown. The model had failed in the same way with groups as a mere preference. I had also started too early for the spreading of results, which landed two minutes later.

The logs showed a worker that a link probe had crashed. No test had met that, since it needs a connection that is still being opened.

## The second question

In that measurement the groups fell apart, and results were not spread yet. Do groups hold with a higher price for leaving them, is an even stricter one better,
does the exclusion of slow workers pay at this load, and what is left of the saving? The simulator has no steal time and no store links, so it needs the same 91 machines.

Other machines, with links of about 390 MB/s and 4 to 8% steal time:

| | Slowdown, p50 / p99 | MB per task; of that, merges in groups | Critical path, s: waiting; fetching; saving |
|---|---|---|---|
| 0.5.0 | 2.03 / 4.43 | 5.5; 2.4 | 0.95; 1.92; 0.69 |
| Leaving costs 32 transfers, and unknown sizes are the shard's mean (chosen) | 1.70 / 3.38 | 3.9; 0.6 | 1.26; 0.74; 0.32 |
| Leaving costs 1,000 transfers | 1.80 / 3.10 | 3.7; 0.4 | 1.36; 0.80; 0.35 |
| The chosen rules, with at most one worker excluded as slow | 1.69 / 3.10 | 3.7; 0.4 | 1.07; 1.04; 0.33 |

The last three differ by less than the noise of a single measurement. Excluding a tenth of the workers trades waiting for fetching, and gains nothing here. Its cap is now 5%.
0.5.0's p99 was 7.38 on the first set of machines and 4.43 on the second, so only rows of one set can be compared.

## The third question

The slowest runs of that measurement joined 1 GB at 200 to 235 MB/s, on machines whose links carry 400. Is that the reader's windows, its CPU or fresh pages?
One connection fills a link on one machine, so this needs separate ones, but only 10 with data planes alone.

`experiments/second-sources/measure_traffic.py --wide-joins` joins 56 inputs of 19 MB from seven holders, beside light traffic.

**The first answer was wrong.** Joins took 2.4 to 7.0 s with the windows and 1.7 to 4.9 s without, and only 1.3 to 1.9 windows were in use. I concluded that the budget follows
a rate that it has itself limited, and gave equally urgent transfers at least four windows (`shared-windows.patch`). But the variants had run in one order on each host, with the default first.
A second try was void, since its rounds overlapped. The third rotated the order, on other machines. Cells are the mean / p90 in ms, of ten joins:

| | The join | An urgent fetch of 5 MB by the same reader |
|---|---|---|
| Today's windows | 3,235 / 4,093 | 114 / 275 |
| At least four for equally urgent transfers | 3,361 / 4,495 | 152 / 319 |
| At least eight | 3,093 / 4,576 | 99 / 171 |
| No windows | 2,787 / 3,463 | 146 / 283 |

So the floor gains nothing, and was not kept. The reader's event loop was 14 to 37% busy, so it is not the limit. The windows cost about 14%. The order and the machines both changed between
the tries, so whether a host's first large join is slower, as by fresh pages, is still open.

## The question at full size

What is the main job's slowdown now, beside 0.5.0 on the same machines, and where does its time go? Runs of 1,500 tasks, 24 shards with stale loads and
the share of slow machines exist only at full size: 250 worker machines, 24 store machines and 6 client machines.

[The table](where-the-time-goes.md) has the answer. It cost 330 core-hours, and each measurement on 91 machines about 40.

## The question after stripes

Do [stripes](striped-outputs.md) shorten saving, and do the [three placement fixes](slot-waits.md) shorten the tail, where each replica has its own CPU and link?
On one machine the stripes' gain depended on an emulated CPU cost, and with saturated cores they lost. A lost collector needs many shards and idle leaders.
The same 91 machines answer that: the commit before these changes and the one after, alternately, on the new seeds 641, 642 and 643.

[The answer](stripes-on-machines.md): saving is shorter, and slowdown has not changed beyond the noise.
