# N42: a child process's output preceded the run ID

**Found by.** A model tester, on real processes.

**Symptom.** `$(caravel submit ...)` was no run ID.

**Cause.** Only `sys.stdout` was redirected.

**Fix.** Descriptor 1 points to standard error for the rest of the process, and the ID goes to a duplicate.

**Tests.** `submit_prints_child_output_with_run_id.py`.

**Cost.** None.
