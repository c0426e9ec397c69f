# N99: a task's standard input and stream flags reached later runs

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A later run read the rest of a task's `sys.stdin`, and had a non-blocking standard output.

**Cause.** Only `sys.stdout`, `sys.stderr` and descriptors 1 and 2 were restored. By reading, only the real-time timer was
disarmed.

**Fix.** `sys.stdin` is restored and all three timers are disarmed. An executor exits if a task has replaced descriptor 0, closed
or reconfigured a standard stream, or made the log non-blocking.

**Tests.** `tests/regressions/executor/standard_input_not_restored.py` and `test_process_state_does_not_reach_the_next_task`.

**Cost.** Five system calls per task that is not pure; the check of the streams took 4 µs.
