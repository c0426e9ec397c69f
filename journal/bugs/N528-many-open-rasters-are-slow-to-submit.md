# N528: the submission of many open rasters takes quadratic time

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** 400 tiles took 8.6 s of the client's CPU time, against 0.9 s.

**Cause.** `_search_file` lists the process's open files once for each dataset.

**Still open.** No fix was built, for lack of time. One listing per submission would do.

**Tests.** `tests/regressions/serialization/many_open_rasters_are_slow_to_submit.py`, an expected failure.
