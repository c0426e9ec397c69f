# N21: one user's returned graphs locked all others out

**Found by.** A model tester, on 0.4.0.

**Symptom.** Five runs that each returned 210,000 tasks took the whole capacity, and nothing bounded the replicas' memory.

**Cause.** Returned graphs counted against everybody's submissions, but were never refused.

**Fix.** They no longer count against a user who holds under 1% of a capacity. A returned graph fails its run if the shard
would exceed twice its capacity, or three times for such a user. Graphs that are queued but not yet applied are not counted.
Logs, failures and inline outputs of active runs are still bounded only per run.

**Failed attempts.** Delaying the graph was rejected: all of a user's runs could wait for each other, and the leader would
hold the graphs anyway.

**Tests.** `returned_graphs_bypass_admission.py`, and `test_returned_graphs_lock_no_light_user_out_and_are_bounded`.

**Cost.** Above 2,000,000 active tasks on a shard, a run can fail and need a `retry`.
