# N201: a leader with a hung disk refused every run

**Found by.** A model tester, on 0.4.0.

**Symptom.** With 256 MiB of unwritten history, it kept leading and refused all submissions.

**Cause.** Only a full disk started a handover.

**Fix.** That refusal starts one too.

**Tests.** `hung_leader_disk_refuses_runs.py`, and `test_history_backlog_refuses_runs`.

**Cost.** If all replicas are that far behind, leadership moves every 5 s.
