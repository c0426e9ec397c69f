# Independent code audit

A model that wrote none of the code read it for wrong results, hangs, leaks and permission gaps.
Each bug below was reproduced before it was fixed.

## Bugs

| Effect | Cause | Fix |
|---|---|---|
| Wrong value | The pickler interned the tuple `("dtype", "<f8")` and that NumPy dtype under one key. | The dtype's key is no tuple of strings. |
| Wrong result | A retry reused one reader of a nondeterministic task, and ran the task again for another. | Ancestors of reused outputs keep their digests and are restored. |
| Completed run unreadable | 16,400 inline outputs of 4 KiB made a reply of 67.7 MB. | The store sets the inline limit per run. |
| Hang | The spec of a join over those outputs exceeded a frame, which disconnected the worker. | The same. |
| Hang | A checkpoint read had 30 s at any size, then restarted. | The timeout grows with the size. |
| No worker starts | conda-forge's Python 3.14 has no `os.memfd_create`. | Call libc. |
| Run fails, no worker lost | A holder that was silent for 1.5 s caused a restore, and the first mismatch was final. | Readers try the holder again; the fourth mismatch is final. |
| Run fails, no worker lost | A restore that no uncommitted task needed, e.g. for a resumed worker's stale task, mismatched. | Such a restore is abandoned. |
| Run fails, no worker lost | Suspicions of workers that came back counted as workers killed by the task. | See the first verdict. |
| Output lost in a drain | A heartbeat's reply overtook the worker's own `AdoptOutputs`. | Only a heartbeat sent with no command pending confirms a drain. |
| Leader exits | A SQLite error in the history copy for a snapshot was not an `OSError`, which the sender retries. | Convert it. |
| State discarded | A snapshot manifest of another version counted as corrupt. | Refuse to start. |
| Permission gap | A user could upload under an output's ID, whose digest is not cryptographic, and submit malformed blob IDs or unbounded options. | The store refuses all three. |

The pause bug showed in a rolling-drain test that failed once, at a load average above 150. It did
not recur in 176 instrumented drains, so starvation of a holder is the likely cause, not a proven
one. An 8 s pause gave the same failure. The price of the fix is that a run whose
nondeterministic output is really lost fails about 6 s later, after three more executions.

For the retry there were two options. Recomputing every descendant of a repeated task always
succeeds, but one shared root then discards all finished work. Checking the digest keeps the reuse,
and fails only a retry that would have been inconsistent.

A late commit of a resumed worker brings no memory back: a finished run ignores it, and any local
state of a run is listed in heartbeats until the shard reports the run as finished.

## Verdicts on two test changes

**The simulator's exception for a task that resembles a worker killer was too wide.** Some exception
is needed: when four workers die while each runs only that task, nothing tells it from the cause.
But the check also accepted four suspicions of one worker that survived them all, and a wrong
suspicion must cost only a duplicate execution. The store now counts distinct workers that have sent
no command since their release. The check, now `_has_reached_loss_limit`, requires the same. It
applied in 1 of 3,200 seeds, and no seed failed.

**The narrowed aborted-upload test is right.** Amazon's reference for `AbortMultipartUpload` says that
a part in progress may still be stored, so "no part remains" is not something that one abort can
promise. The manual asks for a lifecycle rule. However, the narrowed listing would also have passed
if it were always empty, so a new test shows that it lists an open upload and that the abort closes it.

## Not fixed

- `tombstones`, `idempotency_keys` and `released_references` in the history are never pruned. A
  deleted run leaves one row, one for its key, and one per blob. Pruning the last table needs the
  oldest snapshot that any replica may still load with this file.
- The store trusts a client's blob receipts. A false receipt stalls only that client's run.
- Workers with different Python minor versions may join one cluster, and placement ignores that.
