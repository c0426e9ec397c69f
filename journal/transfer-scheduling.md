# Transfer scheduling

## Problem

0.2.1 started up to 64 transfers per reader in arrival order, and a source answered all at once. On capped links a small run's
input waited seconds behind a large run's join. Some fetches from live holders failed.

Unless stated, figures are from an idle 8-core VM. "Separate VMs" are 32 of 3 cores with four workers each, a round trip of 2 ms,
and a tunnel that costs about 7 ms of CPU per MB. The scripts under `experiments/data-plane` and `experiments/prefetch` need 0.2.1.

## Design

- **The reader grants bytes**, to its most urgent fetches, one window per source. A window is the measured rate times 8 ms
  plus two round trips. While the link stays below 80% of that rate, it adds a window per interval.
- **The source sends in deadline order**, and holds a frame back while more urgent bytes in the kernel's queues fill such a budget.
- **The holder keeps the whole relay tree**, so a reader needs one redirect instead of one per level. Only leaves move, so
  one tree has no cycle, and a transfer resumes at its offset.
- A prefetch is a fetch without a waiter. The fetcher, the sender and the memory manager do no I/O, and the simulator runs them.

## Each part's gain

`benchmarks.data_plane --tls --link-mbit 500 --scale 0.05`, 24 hosts. Each cell is the p90 in ms of an urgent fetch of 0.05 to 3 MB
during large joins, one figure per run. Alone, that p90 is 32 ms of link time.

| | `busy-readers` | `busy-holders` | `shuffle` |
|---|---|---|---|
| Before | 2,188; a fetch failed | a fetch failed; 2,424 | 4,218; 4,346 |
| Frames in deadline order, no windows | 1,177 | 714 | 1,104 |
| The reader's window only (with the peak-rate target below) | 322 | 651 | 842 |
| Both windows (chosen) | 106; 99; 84 | 81; 104; 107 | 384; 341; 186 |

The busiest link carries 60 to 62 MB/s in the first two scenarios in every row. The shuffle takes nearly all of the VM's CPU; its
busiest link went from 32 to 38-44 MB/s, and the p99 round trip of a small message beside it from 200 to 47-119 ms.

| Change | Before | After |
|---|---|---|
| One redirect and Noise, not timed apart: 3 MB to 64 readers (two copies take 96 ms) | 274-343 ms | 140-168 ms |
| Renewing grants per third of a window, not per object: 1,000 x 1 MB without encryption | 245-732 ms | 217-344 ms |
| The first √n workers of a fan-out relay a 15 kB root to 700 workers (a busy 32-core machine) | 414-498 ms | 142-263 ms |

Waking the source cost the reader three times as much as copying 1 MB. With batched grants the event loop matches 0.2.1's read threads
(251-308 ms), so those are deleted. In the fan-out, 80 to 190 readers ask their relay before it has begun, and go to the holder.

## What failed

- **Counting blocked connections at the source** (`blocked-connections.patch`). The kernel took one frame for each of 20 readers,
  each then looked stalled, and all shared the link: `busy-holders` 699-790 ms on a busy machine.
- **Rate samples of 50 ms.** Whole frames made 62 MB/s look like 72, so the link always seemed idle and the windows grew to 17.
  Samples now last up to 200 ms. Latency is sampled only for a lone transfer, or it would grow with the window.
- **Aiming at the peak rate, with doubling** (`peak-rate-target.patch`): `busy-readers` 567 and 346 ms.
- **Four equally urgent transfers per window** (`shared-windows.patch`): `busy-readers` 314 and 255 ms, `shuffle` 725 and 663 ms.

The last two attack a cost that remains. On the separate VMs one connection is slower than the link, the measured rate settles near
one connection's, and the windows stay too few. The mix with 128 workers, one run per cell:

| | Mean fetch, ms | Slowdown p50 / p99 |
|---|---|---|
| Scale 0.085 (ideal 1.02 / 4.51) | 308 | 1.71 / 7.90 |
| The same, windows of 25 ms | 303 | 1.72 / 7.57 |
| The same, no windows | 211 | 1.67 / 8.24 |
| Scale 0.5 (ideal 1.05 / 3.39) | 254 | 4.86 / 13.2 |
| The same, no windows | 181 | 4.40 / 12.7 |

On capped links with too little CPU, alternating runs give this slowdown p99:

| | Windows | No windows | Windows of 0.2 s in a burst's first 0.6 s (`burst-windows.patch`) |
|---|---|---|---|
| 128 workers, 32 cores (ideal 3.53) | 11.0 on untouched memory; 5.68; 5.02 | 4.89; 4.68; 4.55 | |
| 48 workers, 8 cores | 7.24; 6.94 | 7.43; 8.74 | |
| 24 workers, 8 cores of a busy host | 6.62; 7.30; 7.22 | | 7.35; 6.70; 7.05 |

So the windows cost up to 15% of p99, and 8% of the workers' CPU time, where CPU is the limit and links are 6% used. No whole-run measurement
had links as its limit. They stay for their bound on urgent fetches. Untried: widening them until loss or queueing delay appears.

## Datagrams

`lossy_joins.py`: 2,000 inputs from 64 holders at an MTU of 1,500 bytes with 0.1% loss, four joins each, in ms.

| Input size | Datagrams | TCP |
|---|---|---|
| 1 kB | 80-211 | 141-198 |
| 15 kB | 212-1,231 | 225-449 |
| 60 kB | 818-1,272 | 781-943 |

They do not win, and they are deleted with their second protocol, key and firewall rule. The price is CPU: the first two rows take
about twice as much over TCP, and a lone small fetch among 1,000 holders takes 488 µs against 275. On a busy machine and mostly from new
peers, it took 1,494 against 411. That falls on the mix at scale 1/1000, not on real payloads.

## Caches

The cache was limited to a sixteenth of the memory limit, so tasks that cycled over more inputs than that fetched each one every time.
Literals, and inputs that were fetched twice, now stay until memory is full. 3,000 tasks over 100 literals of 4 MiB evicted 12.4 GB
in 0.2.1, and now none. After its submission, the run took 74 to 78 s, and now 1.0 to 4.5 s (three alternations, on a VM with a busy host).

Also keeping every input with 16 or more readers lost. The mix at full payloads on a 32-core VM moved 153 GB instead of 173, but
needed 77 GB of memory instead of 64, and p99 was 7.0 against 5.0 (one run each).

## Hot inputs

`benchmarks.hot_inputs --workers 16` has a bound of 0.4 s without transfers. It did not improve. With 2.5 MB inputs at 500 Mbit/s, warm runs took
1.07-1.28 s before these changes and 1.02-1.18 s after. With 30 MB inputs at 2 Gbit/s, on a VM with a busy host, 0.2.1 took 4.0-6.0 s and moved 6.8
inputs per worker. The new scheduler and transfers took 4.3-5.7 s and moved 2.3, which is 0.3 s of link time, so placement is the next suspect.

## Relay cycles

At 1,000 workers, two runs stalled after the shards had suspected four live workers. A restore then gives an output two live holders, each
with its own tree, and two readers with references of different generations can be each other's parent. Keepalives hid the deadlock until four
reader timeouts had passed: 121.5 s with five nodes on loopback. A relay now fails a transfer after 8 s without a byte to forward, and the
same case takes 8.3 s (one run each). Comparing generations would avoid that wait, but only for this cause of a cycle. Whether this cycle
caused the two stalls is not proved. [Depths](stalls-after-faults.md) have since replaced the timeout.

## A budget that has grown

A stall looks like an idle link, and adds windows. The budget shrank only while it was exhausted, so one that admitted every source stayed, and an urgent input got an equal share
of the link. It now also shrinks while the due times of its flows differ by over 1 s. These are the MiB that cross a simulated link until an urgent input of 16 MiB has arrived,
beside 200 MiB of other inputs (`tests/unit/test_grown_fetch_budget.py`):

| Holders | Granted before its request | Before | Now |
|---|---|---|---|
| 8 | 4 | 192 | 21 |
| 40 | 20 | 212 | 37 |
| 128, which exhaust the largest budget | 32 | 48 | 48 |

Shrinking on every busy link needs no constant. It was not chosen, because a measured rate near one connection's would then limit all transfers. Neither form was timed on real links.
