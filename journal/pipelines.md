# Registered pipelines and schedules

## Problem

An automated job needed its own Python process, with the code and matching packages, and an outside scheduler. That scheduler was a single point of
failure, and it could not tell whether a submission that timed out had been saved.

## Decisions

The alternatives were rejected by reasoning. None of them was built or measured.

| Question | Choice | Rejected |
|---|---|---|
| What is stored | A plan of one task without arguments. The leader adds the arguments and 24 random bytes of seeds, and calls the code of an ordinary submission. So admission, quotas, package selection and idempotency keys have one implementation. | A client that downloads the plan: the submitter would get the owner's code. A command that names the pipeline and copies its plan when applied: a second way to add a run. |
| Where the code is | Always in stored blobs, also below the 32 KiB that a run sends inline. A definition has 402 bytes, and equal code is stored once. | Inline blobs, which would be in each snapshot, and in each run's log entry and record. |
| Which shard | Shard 0, for pipelines and their runs. A firing and its run are then one entry, and the pipeline's reference replaces upload receipts. | A hash of the name, which must move pipelines with their blobs when a shard is added. This is the next step if one leader's rate is too low. |
| Exactly once | The run's entry has a compare-and-swap of `next_run_at`, and `handled_until` refuses earlier times after a change of schedule. | An idempotency key per time: a history row forever, and no record of missed times. A run ID that derives from the time: another user could save or withdraw it first. |
| Who evaluates cron | Only the leader, which logs the next time. | Every replica: two versions of tzdata would make them diverge. |
| Which clock | The latest time that a majority has reached, from one status request per follower and second. Without schedules there are none. | Times in Raft's heartbeats, which would put wall clocks into its core. |
| What an outage is | The oldest due time is over 30 s late. | Any delay: an election would cost a schedule of seconds a run. |
| A refused run | It stays due, with a `stall_reason`, and is tried every 10 s. | Saving it regardless, which bypasses admission control exactly when the store is overloaded. |
| Names | One namespace. | "Your own, else a shared one": a name's meaning would change when someone registers it. |
| Old versions | Only runs keep them. | A history of versions, whose globals nothing would free. |
| A revoked owner | Submissions are refused too. | Stopping only the schedule: a leaked credential may have replaced the code, and the owner's client trusts its results. |

**Permissions.** A run has two users. Its submitter owns the run, and the pipeline's owner its code. Every check for code, and the choice of the restricted
loader, uses the second. A task needs isolation if either has an issued credential.

**The library.** cronsim is 500 lines without dependencies, and Healthchecks uses it. Its README states Debian's rule for daylight saving. Its source
showed two things that the README does not. From the second pass of a repeated hour it returns a time of the first pass, which is in the past, so
`compute_next_time` discards those. And some invalid steps raise other classes than `CronSimError`. A comparison with a test of every minute found [N870](bugs/N870-half-hour-daylight-saving.md).

## What 10,000 schedules cost

`python -m benchmarks.schedules --count N`, alternately: three replicas, two workers of two slots and the client on three cores of a machine with a
load average of 70 to 160. The schedules all differ, and none is due.

| | None | 10,000 |
|---|---|---|
| The idle leader's CPU, % | 3.2, 2.3, 2.3 | 2.5, 2.5, 3.4 |
| A plain run of one task, p50 in ms | 12.4, 9.4, 15.1 | 8.1, 9.0, 14.0 |
| Its p99 | 35, 16, 61 | 31, 18, 67 |
| A pipeline's run that returns one task, p50 | 17.2, 12.1, 53.7 | 11.7, 12.2, 15.7 |
| `submit_pipeline` per second | 521, 475, 168 | 515, 525, 429 |
| The leader's CPU per such run, ms | 1.6, 1.8, 3.0 | 1.6, 1.6, 1.7 |
| From killing the leader to a reply, ms | 55, 48, 77 | 81, 69, 58 |
| The leader's memory, MB | 42 | 79 |
| One read of its metrics, ms | 12, 9, 23 | 198, 156, 251 |
| `list_pipelines`, ms | 1 | 219, 230, 253 |

An earlier pair had 21 ms and 513 per second without schedules, and 53 ms and 243 per second with them. I took that for a cost that grows with the table. Then the same figures
appeared without schedules. With interleaved runs on six new clusters, a pipeline's run took 1.3 to 1.4 times a plain one, whether that took 12 or 37 ms. It was the machine's load.

In one process, in ms of CPU: an idle check takes 0.0002, a new leader's heap 6, and one next time 0.04 to 0.08. A snapshot's 4.6 MB take 14 to encode, in one step.
The metrics take 104 in slices of 500 pipelines, and 10 to encode.

**All due in the same second** (`--burst-delay 130`), 10,000 schedules are 10,000 submissions. At most eight are in flight.
In one run at a load average of 200, each had exactly one run, and the last was saved after 78 s. Meanwhile another user's runs of one task took 283 ms at p50 and 1.4 s at p99. A second run had 63 s, 175 ms and 1.3 s.
I did not separate the leader's share of that from the four slots' and the machine's.

## What the tests found

- The simulator's scenario `schedules` runs the production `ScheduleRunner`, with steps of one clock and of all. Its first version exempted changing schedules from one check,
  because a registration that overtakes a firing could list a time as missed that had run. The step now passes over such a time, and the exemption is gone.
- Two of 800 seeds never caught up. With one replica down and one clock 11 days behind, a registration took the lower of two times, so its schedule began in the past.
  The lower time is safe for a firing, and wrong for a start. The registering client's clock now stands in for an unknown one, and can only decide between the known ones.
- By reading: a skip that returns to the queue before its run can be followed by another skip, forever, if the log is slower than the schedule. So one firing keeps its time until it has its run.
- A fourth link made the dashboard's navigation wider than a screen of 360 pixels.

## Not done

- A schedule does not wait for its previous run, and has no pause.
- Runs of pipelines do not spread over the shards.
- A function that returns a Dask collection fails, since a task cannot return such a graph.
