# N62: a cached process pool read another output's bytes

**Found by.** A model tester. A model wrote the fix.

**Symptom.** A pool that was forked with a 4 MiB input computed a mean of 199.8 instead of 1, after the worker had reused the
input's extent.

**Cause.** An input is a private mapping of the arena, whose unwritten pages follow the file. Only the executor copied the inputs
that outlived their task; a fork kept its own mapping.

**Fix.** A fork handler copies the pages of the task's referenced inputs before the fork. The children share that copy.

**Rejected.** Pinning the inputs until the executor exits could fill the arena with objects that cannot be spilled. Ending the
executor would kill a server process that later tasks of the run use.

**Tests.** `tests/regressions/executor/process_pool_reads_recycled_input.py`.

**Cost.** A task that forks copies its inputs above 256 KiB once, and needs that much more memory. `subprocess` runs no fork
handlers, and copies nothing. Not measured.
