# N87: the executor advanced a task's fake clock

**Found by.** A model tester. A model wrote the fix.

**Symptom.** With `time.time` patched by a counter, the task read its second value.

**Cause.** The executor looked up `time.time`, `time.monotonic` and `time.process_time` after it had applied the task's patches.

**Fix.** The executor's loop and its heap monitor bind the clocks at import.

**Tests.** `tests/regressions/executor/executor_calls_patched_clock.py`.

**Cost.** None.
