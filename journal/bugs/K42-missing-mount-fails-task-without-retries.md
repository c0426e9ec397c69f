# K42: a worker without a mount fails a task with `retries=0`

**Found by.** A model tester.

**Symptom.** The run fails with the task's `FileNotFoundError`, although another worker has the file.

**Cause.** The exception comes from the task's own code, so it counts as a failed attempt.

**Tests.** The `K42` case of `tests/regressions/worker/worker_without_client_files_fails_run.py`, an expected failure.

## Given up

An empty mount point and a directory from which the file was deleted give the same exception and the same `stat`. Only running the
function on another worker tells them apart, and that is the repeat after an exception which `retries=0` forbids: a task that sends a
request and then misses a file would send it once per worker. With one retry, the task already moves to another worker.

**Attempt.** A build counted `ENOENT` as a fault of the worker, as it does `ESTALE`. The `K42` case passed. But a task with `retries=0` that appends a line and then opens a file
which exists nowhere appended five lines on four workers, instead of one.
