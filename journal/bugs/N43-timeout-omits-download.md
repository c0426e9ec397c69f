# N43: `--timeout 3` took 30 s

**Found by.** A model tester, on real processes.

**Symptom.** The download, and the pipeline file, ran past the timeout.

**Cause.** A download had at least 30 s, and the deadline began after the build.

**Fix.** One deadline covers the command. A timer ends the process 3 s after it, during work that cannot be cancelled.

**Tests.** `result_timeout_omits_download.py`.

**Cost.** A short timeout now also ends a slow import or a large download.
