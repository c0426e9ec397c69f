# K8: an execution that resumed after its run replaced a later file

**Found by.** A model, in an earlier release's checks. A model tester reproduced it. A model wrote the fix.

**Symptom.** A paused worker resumed after its run and a later run had completed. `write_atomically` restored the earlier run's
file, a direct write truncated the finished one, and an append repeated.

**Cause.** The rename had no fence, and an executor knew nothing about its run's state.

**Fix.** Before it replaces an existing file, `write_atomically` asks its worker, which answers after the reply to a later heartbeat
has said that it owns the task. Otherwise the worker kills the executor and drops the task. A task's child process asks through an
abstract socket that is named after its process group.

The rename has a fence too (`staged_writes.py`). A writer moves its files into a commit directory before it asks, and each change to
the target's directory is a rename from or into that directory. Every writer removes the commit directories that precede its own before its
rename (N412). So the renames of a writer that was paused after its confirmation fail, and it must ask again.

**Rejected.** Skipping the rename whenever the file is newer than the execution would lose a read-modify-write under the user's
own lock. A lease needs a bound on pauses, which is what fails here. The first fix confirmed only the run, and left a window before
the rename. Revoking by a rename of the directory would not stop an NFS request that is resent with its file handle. A reply that
lists only the tasks that a worker has lost would be wrong when the leader answers an older heartbeat again.

**Tests.** The first case of `tests/regressions/executor/superseded_execution_overwrites_file.py`,
`replaced_execution_overwrites_file_of_its_run.py` beside it, and `tests/unit/test_atomic_files.py`. NFS was not tested.

**Cost.** One heartbeat's round trip per replaced file, and another after each revocation. The task waits while its shard is
unavailable, and that counts toward its `timeout`. Two more directories per write: 500 writes took 1.3 to 1.9 s of CPU time, against
1.4 s, on a busy machine. A worker has one more socket per executor.

**Limits.** The fence works among writers of one account. A child process that leaves its process group does not ask.

## Given up

Direct writes and appends have no fix, and their case is an expected failure. A process can be paused between any check and its
`write`, and the file system accepts that call when it resumes. Only the target could reject it, and POSIX has no fencing token for
an open descriptor or for `open`. The fence above needs a rename, whose source another process can remove.
