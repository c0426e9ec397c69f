# N130: after a cleanup of the temporary directory, every new run failed

**Found by.** A model tester, on 0.4.0.

**Symptom.** Workers could start no executor once the fork server's PID file or directory was removed.

**Cause.** Nothing created those files again.

**Fix.** The launcher holds a BSD lock on the directory, which systemd-tmpfiles honors. For other cleaners it checks the PID file
and the socket every 2 s, and restarts the fork server at the same path.

**Tests.** `cleaned_temporary_directory_fails_every_run.py`, and `test_repair_restarts_the_fork_server_at_its_path`.

**Cost.** An idle launcher wakes every 2 s for two `stat` calls.
