# Striped outputs

## Problem

On 280 machines, one result of 60 MB took 1.1 s from its function's end to its commit, where the writer's link needs 0.2 s ([the table](where-the-time-goes.md)).
Of that job's 534 runs, 94 have one output of 32 MB or more, 65 one of 16 to 32 MB, and 286 a smaller one.

All figures here are from five cores of a shared VM, at load averages of 20 to 110. **No design was run on separate machines for this entry.**

## Where a save's time goes

`experiments/striped-outputs/shim` traces the calls. 60 MB on nine idle hosts with links of 330 MB/s and tmpfs, medians in ms:

| Serializing and committing | Probing the backlogs | The chain | Of that, the final sync | A pin, if one is needed | Total | The link's limit |
|---|---|---|---|---|---|---|
| 24 | 3 | 317 | 1 | 8 | 344 | 182 |

Other uploads left the median at 340 ms and raised p90 to 730. A delay of 10 ms on every answer raised the median to 460. The sync on the real machines' disks is unmeasured.

**A chain is bound by the CPU of its first replica.** On links of 30 Gbit/s, it moved 100 to 170 MB/s (`measure_cpu.py`). That one Python process spends
5 to 8 CPU seconds per GB, because it receives, decrypts, writes, reads back, encrypts and sends each byte. Half of that is in the kernel. The real machines
also run a tunnel on those cores, and their chains reached 36 to 80 MB/s. I had expected the grant windows, but they already grow with the measured latency.

## A cheaper chain

Blobs of 7.5 MB, one at a time, in alternation:

| | MB/s | First replica, CPU s/GB | Second replica |
|---|---|---|---|
| Before, four runs | 140-170 | 5.3-6.9 | 3.5-4.6 |
| Noise and the frame decoder copy less, and a relay forwards from memory; two runs | 200-220 | 4.3-4.6 | 2.9-3.1 |
| A relay also has its grants before the bytes; two runs | 200-230 | 4.2-4.7 | 2.7-3.2 |

Early grants save a round trip, which that test does not have. The request for the relay also no longer follows the whole first window, which was not measured by itself.
`SO_RCVLOWAT`, to wake once per frame, gained nothing on links of 100 MB/s: 9.1 to 11.3 s/GB against 8.4 to 8.9 (`low-water-mark.patch`).

## Stripes

An output of 16 MB or more is split into up to eight ranges, on shards that are evenly spaced, since adjacent ones share machines.

| Where the list of stripes is | Verdict |
|---|---|
| In a manifest blob | Not built. It adds a round of uploads and reads, and the owner would have to read it to count references. |
| **In the reference, 17 bytes per stripe** | Chosen. A stripe is an ordinary blob with an ordinary [pin](results-across-shards.md), so replicas, repair and collection are unchanged. |

A stripe on the run's own shard has a pin too, so a commit never needs receipts. No replica sees the whole output, so the writer checks it against the task's digest.
An import by another shard copies it as one blob.

Stripes meet 16 replicas instead of two, and wait for the slowest. So once half have finished, one that takes 1.5 times as long also goes to a finished sibling's shard.
Each stripe probes one shard. Probing two doubles the connections, and the one comparison was void, since the cores were saturated.

Five cores cannot run a store at 330 MB/s per host. So the first table has a quarter of that rate, and the shim blocks each blob process for 15 s per GB
that it receives or sends. **That assumes the cause found above,** and gives a chain about the share of the link that it had on the real machines.

```sh
PYTHONPATH=experiments/striped-outputs/shim DELAY_MS=20 COST_S_PER_GB=15 benchmarks/isolated python -m benchmarks.large_saves \
    --link-mbit 660 --store-hosts 24 --shards 8 --workers 8 --repeats 8 --background-mb 25
```

| Three alternating runs on tmpfs, s | One chain | Stripes | The link |
|---|---|---|---|
| 60 MB, median | 2.37-2.70 | **0.98-1.00** | 0.73 |
| 60 MB, slowest of eight | 2.77-3.01 | 1.29-1.55 | |
| 13 MB beside it, median | 0.68-0.70 | 0.70-0.79 | 0.16 |

Without the shim, two alternating pairs each:

| Medians, s | One chain | Stripes | The links |
|---|---|---|---|
| 60 MB, 330 MB/s, four shards on one disk | 0.39; 0.42 | 0.30; 0.54 | 0.18 |
| 13 MB beside it | 0.10; 0.15 | 0.10; 0.29 | 0.04 |
| 128 tiles of 1 MB, 12 hosts of 20 MB/s | 1.13; 1.32 | 1.11; 1.37 | 1.07 |

**Stripes need idle CPUs.** Whenever the five cores were saturated, they gained nothing or lost, as in the second pair. With 60 MB/s of other results in the first setting, one early pair gave
2.9 s for a chain and 3.3 s for stripes, and 0.87 against 2.0 s for 13 MB. The load average doubled between those two runs, and a late stripe was not yet repeated.

Not built: an order of uploads by urgency, and a choice of the chain by a rate. Both would move the wait between chains that are each too slow.
Outputs below 16 MB still take one chain. Two direct copies would spare them the relay's CPU, at twice the writer's bytes; only separate machines can decide that.

## Parity on three machines

`time_fragments.py` uploads 250 MB in 32 tiles to three hosts of 50 MB/s. Three alternating runs, s:

| | Two copies | Two data fragments and one of parity |
|---|---|---|
| Equal links; their limit | 3.54-4.05; 3.33 | 2.58-2.61; 2.50 |
| One host at half the rate | 4.29-4.65 | 5.07 |

Through real runs, with the third copy, the same map took a median of 4.63 s, and 4.85 s before this entry. That is 1.39 times the least time of two copies, and 1.85 times that of fragments.

**Two copies stay.** Fragments gain 27% on equal links and halve the disk, but need all three replicas, so they lose to one slow machine and need copies as a fallback.
Stripes do not serve here: a stripe is a whole blob on a majority, while a fragment needs another rule for receipts, repair by reconstruction, and another proof that a replica is complete.

## The client's part

That row of the table is a run's latency minus the time from its log entry to its last commit. It is the compilation, a ping of two shards, the submission, and the answer to the watch.
Compiling the mean run takes 18 to 21 ms, against 14 to 18 in 0.5.0. The rest takes 6 ms on an idle link, or 13 ms with new connections.

The clients also read their results, and their links were 43 to 61% busy. Since results are spread, many replicas answer at once, with up to 128 MiB in flight. Every reply waits behind those.
`trace_client.py` shows that with a queue of 300 ms in front of a link of 100 MB/s. Whether the real tunnel has such a queue is not verified. With a queue of 5 ms, the part was 0.03 s.

| The client's part, median; p90, s | Beside a read of 32 tiles | Beside a read of one output of 100 MB |
|---|---|---|
| No window, no stripes | 0.26; 0.64 | 0.01; 0.01 |
| Stripes, with 16 chunks in flight per output | 0.35; 0.57 | 0.16; 0.28 |
| A window that follows the delay, starting at eight chunks | 0.19; 0.39 | 0.07; 0.27 |
| Starting at two | 0.09-0.14; 0.21-0.24 | 0.08-0.11; 0.25-0.27 |
| And growing only without a queue (chosen) | **0.07; 0.12** | 0.06; 0.07 |

So a striped output now costs other requests a short queue, where one replica on an equal link caused none. The reads use 96% of that link, and 85% of one of 330 MB/s with a delay of 10 ms.
Each row is one run. Wrong guesses:

1. *The first chunks show the lowest latency.* They share the link, so with eight of them even the fastest has waited for all.
2. *Any chunk shows it.* A blob's short last chunk made slow replicas look like a queue, and the first stripe took the whole window. 60 MB from slow replicas took 1.0 s, and 0.26 s after both fixes.

The window is per client, so several processes on one machine still add their queues.

## Checks

`python -m tests.simulation stripes` pins two stripes per output in one shard's log, under all faults of the system scenario. `tests/unit/test_blob_pins.py` interleaves stripes on three shards.
`tests/faults/test_striped_results.py` has wipes, corrupt copies, missed deletions, a backup, and a worker that dies between two pins.

Pins for the runs of a shard that has lost its data still leak. The holder cannot tell that from an unmounted disk, so freeing them needs an operator's command, which was not built.
