# N142: a run that Ctrl-C interrupted during an outage executed later

**Found by.** A model tester, on 0.4.0.

**Symptom.** The cancellation overtook the submission on a new connection, found no run, and was dropped.

**Cause.** That of [N123](N123-refused-run-executes-later.md).

**Fix.** The client withdraws the run ID, and cancels the run if it is saved.

**Tests.** `interrupted_submit_runs_after_network_outage.py`.

**Cost.** One more log entry per interrupted submission.
