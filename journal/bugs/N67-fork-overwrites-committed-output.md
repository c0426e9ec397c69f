# N67: a fork that returned from its task overwrote the committed output

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A successor read -1 instead of 7.

**Cause.** Only the path of an exception checked the process ID. A child that returned wrote its value to the task's extent.

**Fix.** A fork exits with 0 as soon as the function returns.

**Tests.** `tests/regressions/executor/forked_child_overwrites_committed_output.py`.

**Cost.** One `getpid` per task that is not pure.
