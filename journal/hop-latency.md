# The latency of a hop and of a large submission

## A no-op hop

A hop took 1.0 to 1.2 ms against a target of 1.2. Timestamps in every process gave these medians, in a run
at 1.30 ms per hop:

| Step | µs |
|---|---|
| Worker to leader | 95 |
| Leader to the first follower | 132 |
| To its WAL thread | 121 |
| `fdatasync`, with three replicas on one disk | 386 |
| Back to its event loop | 105 |
| Follower to leader | 116 |
| Apply, and leader to worker | 132 |
| Worker to executor and back | 213 |

Eight wakeups of about 0.1 ms dominate. Separate runs differed by more than any variant, so
`experiments/hop-latency/compare_variants.py` switches variants on one cluster, 12 times each.

| Variant | First series, ms | Second series |
|---|---|---|
| Unchanged | 1.33 (1.18-1.60) | 1.35 (1.24-1.57) |
| The leader starts its write before it sends | 1.34 (1.20-1.90) | |
| One follower syncs on its event loop | 1.33 (1.18-1.64) | |
| Both followers do | 1.27 (1.12-1.56) | 1.34 (1.14-1.69) |
| All replicas do | 1.34 (1.13-1.43) | |
| Workers without `SCHED_BATCH` | 1.35 (1.23-1.69) | |
| One follower syncs only every 20 ms | | 1.20 (0.98-1.50) |
| That, and the others sync on their loops | | 1.25 (1.11-1.83) |
| **The leader polls** | | 1.14 (1.10-1.40) |
| All replicas poll | | 1.11 (0.95-1.35) |

The guess that removing the WAL thread would save its 0.2 ms was wrong. The leader now polls for 1.5 ms after
a commit of a short task with few ready siblings. That costs at most one core per shard while such a chain runs.

On a quieter host the gain is small. Alternating with `43ccbf2`, 1,000 hops took 1.02, 1.10 and 1.05 s
against 1.09, 1.08 and 1.07 s. On two cores they took 1.01 s against 1.15 s.

## Submitting 6,000 tasks

Every fifth compilation took about 35 ms longer, and none did with garbage collection off. The compiler now
pauses it, and makes fewer calls per argument. Two alternating series of ten compilations took 44 to 56 ms
against 34 to 93 ms. A submission took 62 to 69 ms against 70 to 136 ms.
