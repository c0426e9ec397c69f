# K58: spawned processes could not import local modules on a worker without the client's files

**Found by.** A model tester. A model wrote the fix.

**Symptom.** joblib and a `spawn` pool failed with an import error.

**Cause.** Local modules existed only in the executor's memory, and a spawned process imports from `sys.path`.

**Fix.** If a module's file is missing, its package's sources are written to a scratch directory, which is the last entry of `sys.path`.
A package with data files is linked to its existing copy.

**Tests.** The `K58` case of `worker_without_client_files_fails_run.py`, and `spawned_process_imports_a_local_package` in
`tests/programs/unshared_files.txt`.

**Cost.** One `access` call per local module when an environment is loaded, and on such a worker one file each. Not measured.
