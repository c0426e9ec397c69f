# N35: `store` and `worker` ignored a SIGTERM

**Found by.** A model tester, on real processes.

**Symptom.** The command ran on until the next signal.

**Cause.** Another thread received the signal, and the main thread blocked in a queue.

**Fix.** The supervisor polls a pipe that `signal.set_wakeup_fd` and the launcher's events write to.

**Tests.** `supervisor_ignores_sigterm.py`.

**Cost.** None.
