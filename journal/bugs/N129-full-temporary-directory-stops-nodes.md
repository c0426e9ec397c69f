# N129: a full temporary directory ended the launcher and its nodes

**Found by.** A model tester, on 0.4.0.

**Symptom.** A restart of the fork server, as after any new mount, raised `OSError` in the launcher.

**Cause.** Each start wrote a new PID file, and nothing handled an error.

**Fix.** The PID file is overwritten in place. After any other `OSError` the launcher logs it and tries again, while workers'
requests wait.

**Tests.** `full_temporary_directory_stops_all_nodes.py`, and `test_repair_restarts_the_fork_server_at_its_path`.

**Cost.** None.
