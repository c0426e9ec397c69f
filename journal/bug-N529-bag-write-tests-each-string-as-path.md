# N529: `to_textfiles` tests the strings of a bag as paths

**Found by.** A model tester. It is a regression; 0.4.0 doesn't have it.

**Symptom.** 300,000 lines took 5.3 s of the client's CPU time, against 0.4 s.

**Cause.** `_match_path` calls `os.path.exists` for up to 2,000 strings of each partition.

**Still open.** No fix was built, for lack of time. Any of those strings can be a link to a written file.

**Tests.** `tests/regressions/state/bag_write_tests_each_string_as_path.py`, an expected failure.
