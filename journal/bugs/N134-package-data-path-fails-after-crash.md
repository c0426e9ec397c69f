# N134: an output with the path of package data failed its run after a worker crash

**Found by.** A model tester, on 0.4.0.

**Symptom.** A task read the output, its worker was killed, and the run failed with `DigestMismatch` although the function is
deterministic.

**Cause.** Each executor that lacks the client's directory writes the package to a path of its own.

**Fix.** The output is stored durably, as in [N133](N133-nullable-dataframe-fails-after-crash.md). An output that contains the
directory of a package with data counts as unverified; buffers above 1 MiB are not searched.

**Tests.** `package_data_path_fails_after_crash.py`, and `test_output_stability.py`.

**Cost.** One upload per such output.
