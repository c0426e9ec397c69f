# Stalled steps, and a spot machine's notice

**Problem.** Every timeout detected silence. A peer that kept answering at a twentieth of its rate held a transfer for as long as that took.

## Stalls

`benchmarks.stalls --link-mbit 960`: one transfer of 60 MB, on three shared cores. A trickle has 5 MB/s. The figures are the added seconds. "Before" is one run each, and "after" three.

| Step | Stopped, before | After | Trickling, before | After |
|---|---|---|---|---|
| A fetch, with another copy | 0.2 | 0-0.1 | 11.6 | 0-0.1 |
| A fetch, with one holder | 2.6 | 2.5-2.8 | Over 13, at 2 MB/s | 2.9-3.3 |
| A literal's download | 0.9 | 0.6-1.1 | 15.1 | 0.4-1.0 |
| An upload | 0.8 | 0.6-1.0 | 10.8 | 2.0-2.5 |
| An executor's start, with every template and spawner stopped | Unchanged | 4.3-4.5 | | |

In the first row, the reader had a narrow link until the copy existed, so part of the object had arrived when the fault began.

| Decision | Why |
|---|---|
| A reader reports a late fetch, and the leader names the output's other readers | The holder names only earlier readers, of objects from 4 MiB. The existing second sources do the rest. |
| A function is repeated only after a probe has found the holder's uplink slow | A reader cannot tell a trickle from a holder that is busy with more urgent readers, and a function must run once without a fault. The verdict is most of the 3 s. |
| Only once per output | A function that gives other bytes would otherwise fail a run that could have finished slowly. A recomputation that raises still fails it. |
| A read or an upload probes another replica, and moves if that is four times as fast | A fixed rate fails on a laptop's link, where every replica looks slow. A read keeps its offset, so replicas that are all overloaded cause no restarts. |

**Missed: about a second.** A stopped sole holder costs the store's 2 s of silence; a shorter limit would repeat functions on saturated machines. A trickling upload pays for its
expected time, a trial of 0.3 s, and then two copies over the writer's link. A paused spawner is killed after 1.2 s, and a chain of them one after the other. An import that
hangs before its function has ever finished still waits, as [worker-speeds](worker-speeds.md) decided. Bundles of items, and uploads of up to 4 MiB, get no second source while their peer answers.

## The notice

`benchmarks.spot_notice --link-mbit 120`: 2 of 20 workers get SIGTERM while each holds about 200 MB. At a twentieth of production's sizes and rates, that is 4 GB at 300 MB/s.

| | Held, MB | Sent, MB | Duration, s | Repeated functions |
|---|---|---|---|---|
| Before, one run | 219, 177 | 377, 181 | Killed at 30, and 19.3 | 11 |
| After, three runs | 174-210 | 175-212 | 13.3-14.5; the link needs 11.6-14.0 | 0 |

A run's outputs went to one peer, which adopted them only all together, and every 5 s another peer was chosen to copy all of them again. Now batches of 16 MiB go to all sampled peers,
and an output gets another peer only when the uplink is idle, or after 10 s without an adoption. A timeout from the link's rate was rejected: a worker that has only sent has no measured rate.

Under the mix at 83% load and the same scale (`benchmarks.mix --fault drain-tenth`, 20 workers, one run), six drains took 0.6 to 2.3 s. A hundred drains at once were not measured.
A running task is not moved, so one that outlasts the notice starts again elsewhere after the kill.
