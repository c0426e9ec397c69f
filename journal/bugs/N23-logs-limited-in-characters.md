# N23: logs were limited in characters

**Found by.** A model tester, on 0.4.0.

**Symptom.** 66 MB of logs were stored, and `get_logs` failed for good.

**Cause.** The limits counted `len(text)`, and the reply had no pages.

**Fix.** From transition version 4, logs and failures count encoded bytes. Logs are read in pages of 8 MiB, so those that
0.4.0 stored are readable too.

**Tests.** `non_ascii_failure_logs_exceed_limit.py`, and `test_log_limit_counts_bytes`.

**Cost.** One more encoding of each log.
