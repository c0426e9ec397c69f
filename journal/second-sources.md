# Second sources

## The problem

A shared output travels down a tree of relays, and a reader had one source. So a slow or busy relay delayed its whole subtree. On separate machines, the last of
15 readers of 20 MB started after up to 1.15 s, and the median one after 0.21 to 0.40 s. The placement model gave second sources 0.3 of p99 at 1,000 workers.

## The design

- The holder's tree already lists every reader. From 4 MiB on, its first answer names up to three earlier ones.
- The reader asks those to say when they have the whole object. It polls nothing.
- Such a copy competes in the reader's window like any transfer. So it is used only if the link has spare capacity, and only then is the missing range split in half.
- The source that ends first takes half of the other's rest. A rest of under two windows is taken over after four windows' time.
- The tail is hashed when the prefix reaches it, so the digest and the relays' prefix are unchanged. After a mismatch, the fetch uses one source at a time.

## Options that were not built

| Option | Why not |
|---|---|
| A table of copies in the leader, as the design had planned | It would be older than the holder's tree, and cost a message per copy. [Planned recovery](planned-recovery.md) asks the workers instead. |
| Interleaved ranges from incomplete copies, as in the model | It needs queues of ranges on both ends, and a rule against waiting cycles. The model gains nothing from it: see below. |
| The holder as a second source | Every reader would use it at once, and take its link from the root of the tree. |

The model with 250 workers and three seeds, as mean / p50 / p99 slowdown and the seconds of fetching on the critical path:

| No second source | Any copy that is ahead | Only complete copies, and not the holder's |
|---|---|---|
| 1.62 / 1.48 / 2.94; 0.57 | 1.60 / 1.46 / 2.91; 0.50 | 1.60 / 1.46 / 2.87; 0.52 |

## The question for separate machines

On one machine, a single connection fills a capped link. Between separate machines, one pair had reached under half of a link. Only such machines can answer two questions, and 16 of them suffice:

1. How much does a second source shorten a broadcast, beside joins and single fetches at the mix's sizes?
2. Does the measured link rate settle near one pair's rate, so that a join reads from too few holders at once?

## Measurements

`experiments/second-sources/measure_traffic.py` runs data planes alone. Cells are the mean / p90 in ms, and every variant has the same events.

**With one slow uplink, the last reader of a broadcast ends 27% sooner.** 12 hosts on one machine, links of 200 Mbit/s and one uplink of 50, sizes of 0.3 to 18 MB, four alternating rounds:

| | Any reader | The last reader |
|---|---|---|
| One source | 762 / 1,836 | 1,146 / 3,041 |
| Second sources | 654 / 1,728 | 841 / 2,350 |

**On 16 ordinary machines they gain nothing.** The machines had 4 cores and encryption, and their hosts withheld 1 to 12% of the CPU time. Each variant ran ten interleaved rounds of 3.5 s:
45 broadcasts to 15 readers, 85 joins of 8 inputs and 177 single fetches, of 1 to 60 MB.

| | Broadcast | Its last reader | Join | An urgent single fetch |
|---|---|---|---|---|
| One source | 167 / 423 | 388 / 807 | 618 / 1,000 | 113 / 303 |
| Second sources | 165 / 414 | 404 / 827 | 637 / 1,004 | 109 / 319 |
| and windows are added until the link has its measured rate, instead of 80% of it | 163 / 439 | 348 / 627 | 586 / 914 | 118 / 280 |
| and windows of 25 ms instead of 8 | 174 / 436 | 367 / 667 | 579 / 907 | 130 / 289 |
| Second sources without windows | 178 / 412 | 391 / 1,095 | 539 / 876 | 137 / 291 |

No variant received 0.1% more bytes than it needed. A first try with two or three rounds of 14 s per variant showed only that the hosts' speed drifts by 30% within minutes.

## Conclusions

- I had expected a gain on the separate machines, and that was wrong. The likely cause is that no complete copy exists until the fast readers have ended, and that the slow ones there are limited by their own CPU.
  That was not traced. Second sources stay for slow uplinks, and since a reader can continue from a complete copy when its holder is lost.
- The measured rate was about 185 MB/s in every variant, also without windows. So the windows do not hold it down. They cost a join 15%, and gain an urgent fetch 20%.
  The third row may be a better compromise, but its differences are within the noise, and [a like rule](transfer-scheduling.md#what-failed) tripled the urgent fetches' time on capped links. The constants are unchanged.
