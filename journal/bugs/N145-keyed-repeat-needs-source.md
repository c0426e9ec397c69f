# N145: a keyed repeat failed once its source run was deleted

**Found by.** A model tester, on 0.4.0.

**Symptom.** `submit(reuse=)`, a graph with `get_output`, and `retry` raised `RunNotFoundError` instead of returning the first
run.

**Cause.** The source was read before the key.

**Fix.** Before it reads a source or uploads a blob, the client looks its key up with `FindKeyedRun`, and the leader does so before it reads a failed run.

An admin's keyed retry of another user's run has that user's key. Once the failed run is deleted its owner is unknown, so the leader
looks the key up for each user in the shard's usage, and takes the one whose fingerprint is the failed run's ID.

**Tests.** `keyed_repeat_fails_after_source_deletion.py`, and the case `N145` of `partly_fixed_runs_differ.py`.

**Cost.** One more round trip for such a submission. A repeat saves its uploads.
An admin's repeat for a deleted run costs one lookup per user.
