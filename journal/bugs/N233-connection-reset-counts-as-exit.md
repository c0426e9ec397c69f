# N233: a reset connection counted as a worker's exit

**Found by.** A model tester, on 0.4.0.

**Symptom.** A firewall reset a live holder's connections for 4 s, and its run failed with `DigestMismatch` at once.

**Cause.** Any close that the leader had not started skipped the 12 s in which a holder may return.

**Fix.** An exit needs evidence: an end of file, or the registration of the process that the
launcher has started in that worker's place. The second covers a process that dies with unread data, for which the kernel sends a reset.

**Failed attempt.** An earlier version of the first rule saw no end of file in 12 of 12 kills, and was reverted. The leader reads its workers' sockets
through `SharedReader`, which closed a connection without telling it of the end of file.

**Tests.** `connection_reset_counts_as_exit.py` and `test_exit_needs_an_end_of_file_or_a_restart`.
`test_lost_output_that_was_read_fails_the_run_and_its_retry_completes` shows that a kill still counts at once.

**Cost.** If a worker dies with a reset and is not restarted, a `DigestMismatch` comes 12 s later, as after the loss of its machine.
