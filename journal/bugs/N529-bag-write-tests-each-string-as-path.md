# N529: `to_textfiles` tests the strings of a bag as paths

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** 300,000 lines took 5.3 s of the client's CPU time, against 0.4 s.

**Cause.** `_match_path` calls `os.path.exists` for up to 2,000 strings of each partition.

**Fix.** A relative path is tested only if its first component is in one listing of the working directory, or is not ASCII.

**Tests.** `tests/regressions/dask_adapter/bag_write_tests_each_string_as_path.py`.

**Cost.** That listing, once per compilation of a write. The strings are still visited; the time was not measured.
