# N233: a reset connection counted as a worker's exit

**Found by.** A model tester, on 0.4.0.

**Symptom.** A firewall reset a live holder's connections for 4 s, and its run failed with `DigestMismatch` at once.

**Cause.** Any close that the leader had not started skipped the 12 s in which a holder may return.

**Fix.** Only an end of file from the worker does, which the kernel sends for a dead process. After a reset, tasks still move at
once, but a mismatch waits.

**Tests.** `connection_reset_counts_as_exit.py`.

**Cost.** A crash with unread data also resets its connection, so that run's `DigestMismatch` comes 12 s later.

**Remaining.** A proxy that closes connections gracefully still looks like an exit.
