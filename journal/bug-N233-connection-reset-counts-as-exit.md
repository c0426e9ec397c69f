# N233: a reset connection counts as a worker's exit (open)

**Found by.** A model tester, on 0.4.0.

**Symptom.** A firewall resets a live holder's connections for 4 s, and its run fails with `DigestMismatch` at once.

**Cause.** Any close that the leader has not started skips the 12 s in which a holder may return.

**Failed attempt.** Only an end of file counted as an exit. But the leader saw none in 12 of 12 kills of a worker, so
`test_lost_output_that_was_read_fails_the_run_and_its_retry_completes` failed: the function ran 8 times instead of 2, and the error came 12 s later.
Why the end of file was missing was not traced. The change was reverted, since crashes are more common than resets.

**Tests.** `connection_reset_counts_as_exit.py`, an expected failure.
