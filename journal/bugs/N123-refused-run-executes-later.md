# N123: a run that was refused as "not saved" executed later

**Found by.** A model tester, on 0.4.0.

**Symptom.** A submission was resent on a new connection and refused. Later the old connection delivered its copy, and the run
executed.

**Cause.** The store recorded only successful submissions.

**Fix.** After the refusal of a submission that was sent more than once, the client sends `WithdrawRun`. The shard logs it: a
saved run is returned as the submission's result, and any other ID is refused from then on. If that request gets no answer, the
error is `ClusterUnavailableError` with `run_id`. Each further attempt has a new run ID. Withdrawn IDs are rows of the key table
under an empty user name, which needs no migration and has its checks.

**Tests.** `refused_submit_runs_after_network_outage.py`, and `test_withdrawn_run_is_never_saved_and_a_saved_one_stays`.

**Cost.** One log entry and one permanent row per withdrawal, and one more index lookup per submission on each replica. Not
measured.
