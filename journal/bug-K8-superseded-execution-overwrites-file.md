# K8: an execution that resumed after its run replaced a later file

**Found by.** A model, in an earlier release's checks. A model tester reproduced it. A model wrote the fix.

**Symptom.** A paused worker resumed after its run and a later run had completed. `write_atomically` restored the earlier run's
file, a direct write truncated the finished one, and an append repeated.

**Cause.** The rename had no fence, and an executor knew nothing about its run's state.

**Fix.** Before it replaces an existing file, `write_atomically` asks its worker, which answers only after the reply to a later
heartbeat has reported the run as unfinished. If the run has ended, that reply kills the executor. The request repeats if the file
has changed meanwhile.

**Rejected.** Skipping the rename whenever the file is newer than the execution would lose a read-modify-write under the user's
own lock. A lease needs a bound on pauses, which is what fails here.

**Tests.** The `atomic` case of `tests/regressions/known/superseded_execution_overwrites_file.py`, and
`test_threads_of_short_tasks_replace_files_atomically`.

**Cost.** One heartbeat's round trip per replaced file. The task waits while its shard is unavailable, and that counts toward its
`timeout`. Not measured.

**What remains.** A pause in the few system calls between the last check and the rename, a call from a task's fork, and an earlier
execution within a run that is still active. Direct writes and appends have no fix, and their case is an expected failure: a
process can be paused between any check and its `write`, and the file system accepts that call when it resumes. Only the target
could reject it, and POSIX has no fencing token.
