# Congestion and suspicion

## Problem

With too little network, 0.2.1 suspected live workers 16 times in one run on 200 machines and repeated 213 tasks, which added load. A fan-out
that starved one machine executed 5,002 tasks 11,768 times. Two detectors had fixed limits: a reader gave up a holder after 1.5 s of silence, and
a leader a worker after 2 s. TCP alone can be silent for 3 s after four losses in a row.

Raising both limits would delay every recovery from a pause or a partition. So each now needs a second piece of evidence.

## The reader

A silent holder is lost after 1 s if a shard has lost it too, and otherwise after 7 s. The leader announces a loss to all workers that have runs.
A source sends keepalives while a transfer waits for more urgent ones. The price: a partition between two workers that both reach the store takes
7 s to detect.

In the `busy-readers` and `busy-holders` scenarios of [transfer-scheduling.md](transfer-scheduling.md), a fetch from a live holder failed in 2 of
4 runs before, and in none of 22 after, two of them without windows.

## The leader

| Evidence of overload | Verdict |
|---|---|
| Many workers are silent now | Not built: a lost rack looks the same. |
| 1% of the workers, and at least two, returned after 1.5 s or more of silence within the last 10 s | Kept. The limit becomes three times their silence, up to 16 s. |
| As many reported a timer that ran 0.25 s late | Added later. The limit becomes 4.5 s. |

The second rule alone was too late for a sudden start. The capped-link mix with 128 workers, on a 32-core VM whose memory was untouched, had a
commit p99 of 2.7 s, 5 suspicions and 238 repeated tasks. With the third rule, such a run had a commit p99 of 3.0 s, and neither.

The price: while a cluster is overloaded, a paused worker is detected after 4.5 s or more. A closed connection still counts at once.

Silence also counts only from the time at which a worker owns a task. Since the leader logs claims for workers, one that had no reason to send
anything could otherwise be suspected at the moment that it got a task.

## Result

| Case, one run each | Suspicions | Repeated tasks |
|---|---|---|
| 128 workers on 32 separate VMs, payloads at scale 0.5, about 100 MB/s per worker | 0 | 0 |
| 48 workers on capped links with 8 cores, four runs | 0 | 0 |
| `starved_machine.py`: 5,000 tasks on 1,000 workers on one machine, with 0 and 30 ms of CPU each | | 0 |

The last case had no repeats before these changes either, so the new scheduler or the new executors had already removed its cause.

The first case misses its other goals. Commits without an upload had a p99 of 525 ms, with and without transfer windows; the tunnel
competes with the workers for three cores. Small runs had a slowdown of 5.0, and commits with uploads took 7.1 s of a mean critical path,
against 2.1 s for fetches.
