# K84: a killed `write_atomically` left its temporary directory

**Found by.** A model, by reading. A model tester reproduced it. A model wrote the fix.

**Symptom.** A `.caravel-*` directory with a partial file stayed after a crash, a timeout or a cancellation.

**Cause.** An executor ends by SIGKILL, and nobody else knew the directory.

**Fix.** The executor links the directory from its scratch directory, and its spawner removes it after the exit, in a fork, since the
user's storage may hang. The directory also has its task's name, so after the loss of a machine the task's next execution removes it,
once the store has confirmed that execution.

**Tests.** `killed_execution_leaves_its_directory.py` and `replaced_execution_overwrites_file_of_its_run.py` in
`tests/regressions/executor`.

**Cost.** One symbolic link per write. See [K8](K8-superseded-execution-overwrites-file.md).

## Given up

A directory stays if its machine is lost and its task never runs again, or if a client is killed. Another writer cannot tell that
process from a slow or paused one: a lock on NFS with `nolock` or on a FUSE mount is local to its machine, and an age is no proof.
Removing a live writer's directory fails a correct task. `test_later_writer_removes_the_directory_of_a_killed_process` is the
expected failure.

The parts of an aborted upload stay too. obstore can neither list open uploads nor abort one by its ID, and SeaweedFS stores a part
that arrives after the abort, for which the S3 API has no call. The bucket's lifecycle rule removes the former.
