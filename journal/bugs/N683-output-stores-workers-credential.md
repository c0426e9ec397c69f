# N683: An fsspec file system in an output stores the worker's credential

- **Found by:** a model tester, as a lead. A model confirmed it on a cluster.
- **Symptom:** A task returns a file system, or a value that holds one. A credential from the worker's `FSSPEC_*` variables is then in the stored output, which the readers of
  a shared run can download. A credential that is only in the client's shell is not stored.
- **Cause:** fsspec copies its configuration into each instance's options, and the reducer of N540 does not apply to outputs.
- **Test:** `test_output_has_no_credential_of_the_workers_shell`.

## The first attempt

Built: that reducer for outputs too. The credential was no longer in the output. But a right program broke: a task returned a WebHDFS file system, whose password only
the workers had, and the client's `cat_file` on it got the status 401. A returned lazy dataset reads in the same way. The output cannot be both readable there and free of the credential.

## Fix

That reducer now applies to outputs. Between a leak to every reader and an error that a variable removes, the error is the safe default, and the
changelog has the step. A successor on a worker takes that worker's credential. One from a worker's configuration file is still kept.
