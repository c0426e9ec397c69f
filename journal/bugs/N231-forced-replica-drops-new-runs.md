# N231: after force-verify, new confirmed runs vanished

**Found by.** A model tester, on the fixes in progress. 0.4.0 has the same code.

**Symptom.** A replica with a corrupt WAL byte was forced. The shard was healthy, and five of five new runs gave
`RunNotFoundError`.

**Cause.** The history was ahead of the shortened log. It took each new change for the replay of one that it had, and
discarded it.

**Fix.** A log can continue differently only after a nonce or membership entry. When a replica applies one while its history
is ahead, it rolls the history back to that entry, and the log writes again whatever it still has. Usage stays counted once.
A run whose deletion is lost keeps its state and references, so that all replicas apply later entries alike, but this replica
no longer has its result. `swept-epoch` can be ahead in the same way. That only delays this replica's deletions, so it is
left.

**Failed attempts.** Rolling back at every start would need free space on a full disk. Comparing each replayed change with
the file fails for runs that were deleted since.

**Tests.** `forced_replica_drops_new_runs.py`, and `tests/unit/test_history_rollback.py`.

**Cost.** One lookup per history transaction. A rollback scans the tombstones and keys on the event loop, and also follows a
reboot. Not measured.
