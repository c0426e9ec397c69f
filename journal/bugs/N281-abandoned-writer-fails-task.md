# N281: an abandoned `ZipFile` failed a task that had handled its error

**Found by.** A model tester. A model wrote the fix.

**Symptom.** With a log file open, the task failed in the executor's cleanup.

**Cause.** A regression of N64: closing the archive raised `ValueError`, because the task had closed the file below it.

**Fix.** The flush ignores `ValueError`. Errors of the storage still fail the task.

**Tests.** `tests/regressions/executor/abandoned_writer_fails_task.py`.

**Cost.** None.
