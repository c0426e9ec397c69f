# Recovery that fails no sound run

Each problem below was reproduced on 0.2.1 by a test in `tests/faults/test_recovery.py` or
`test_faulty_workers.py`. Alternatives were compared by argument unless a figure is given.

## Only the latest execution commits

With "first commit wins", a paused worker returned and completed the run while its replacement had just
truncated the output file. The end of the run then killed the replacement.

A commit now needs the current epoch. That alone livelocks: if each owner is suspected sooner than the
task ends, every execution is superseded.

| Option | Verdict |
|---|---|
| Accept a stale commit after N rejections | Brings the fault back when it is most likely. |
| Accept the first commit, and delay successors until later executions end | The store does not know that a suspected execution has ended, and one that died left the file half written. |
| A worker that regains its own task keeps its execution | Chosen. It covers a pause of all workers at no cost. |
| Delay takeovers of a task after its second stale commit | Chosen. The delay is the measured duration plus a margin, and grows towards the owner's absence. |

The first stale commit sets no delay, or one pause would make a later real crash cost a whole duration.

A restore is a later execution too, which the first design missed: a reader can reach the old holder
and complete the run while the restore is overwriting a file. A run now completes only when it has no
assignment left. The price is a late completion after a needless restore.

What remains: a superseded execution runs on until it ends or the run does.

## Replacing an unread output

"No successor has ever been ready" is the only fact about reads that the log holds. The entry that
releases a holder adds one to the counters of those successors, so the fact stays true until the restore
commits. That reuses the join mechanism, and needs no new task state. The price is that after a wrong
suspicion a join waits for the recomputation, where 0.2.1 read from the old holder. If the restore
fails, the counters are decremented and the readers try the old holder.

"No successor has been claimed" would cover more, but a commit hands the successor's spec to the committer
without a claim, so it is not known.

## A real mismatch

0.2.1 waited 12 s and four recomputations (the test counts 8 executions), because the holder might only be
paused. That wait is right for a silent holder, and an existing test pauses one for 8 s. The release now
records whether the worker closed its connection. Then the first mismatch fails the run (2 executions),
after two cheaper chances: a worker with the producer's CPU type, and up to four live workers that have read the
output and may have cached it. The CPU type is part of the worker ID, so commits record it for free.
An output that a live holder has evicted still takes the 12 s.

A retry checkpoints the named function, and discards everything that derives from any of its outputs that would
need a restore. Discarding only the one mismatched task would fail again on the function's next tile. Discarding
everything that needs any restore would redo 999 finished tiles because they share one root.

## 72 ordinary functions

Each function (NumPy, pandas, xarray, scikit-learn, PyTorch, file formats) ran on one worker with AVX-512, which was
then killed while a join waited for the output. "After a read" adds a reader that had committed. AVX2 was
imitated with `NPY_DISABLE_CPU_FEATURES` and `OPENBLAS_CORETYPE`. One trial each:

| Replacement workers | Completed, before a read | After a read | After a read and one `retry` |
|---|---|---|---|
| AVX-512 | 72 | 61 | 72 |
| AVX2 | 72 | 50 | 72 |
| One of each | 72 | 61 | 72 |

The 11 that always fail return different values: timestamps in archives, timings, temporary paths, row
order and uninitialized memory. The last row is what the preference for the CPU type gains.

## One bad worker

A retry returned to the worker that had just failed. It now becomes unowned, and the leader offers it
after its delay, preferring another host. Letting the failing worker delegate it was rejected: it knows only
a sample of workers, so it can never conclude that none is left, and its delay dies with it.

A decline excludes the worker for the whole template. Per task, 5,000 tasks that no one of 1,000
workers can run would need 5 million declines before the first could fail.

The simulator found a stall in 3 of 150 seeds: a retry whose spec was lost was offered again as an ordinary
task, and placement refused the only worker, which had failed it. Exclusion is now a preference in
placement, and only the store's refusal of a declining worker's claim is strict.

An ordinary exception with `retries=0` still fails the run: `FileNotFoundError` does not say whether
the path or the mount is wrong, and `retries=0` is how users ask for no repeat.

## Charging losses

The store did not know which of a lost worker's tasks had started, so after five restarts all of its
queue ran one task at a time. Logging every start would add a command to every task. Heartbeats miss the task that kills its
worker at once. So only a task that has lost two owners claims its start, and only such starts count.

## Restores release their inputs

A restore now counts as a reader of its inputs. After one restart in a chain of 60 outputs of 4 MiB, 0.2.1
held 100 MiB, the most that its limit of 128 MiB allowed before spilling. It is now below 20 MiB.
