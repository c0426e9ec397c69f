# N144: a run of 120,000 small outputs could be neither retried nor reused

**Found by.** A model tester, on 0.4.0.

**Symptom.** `retry` raised `GraphTooLargeError`, and `reuse=` resent an oversized frame until its timeout.

**Cause.** Both copy the run's inline outputs, up to 128 MB, into one log entry of at most 48 MiB, and `reuse=` into one request
of at most 64 MiB.

**Fix.** A client's request may have 256 MiB. The leader logs a larger operation in consecutive parts of 4 MiB, which the state
and its snapshots hold until the last one. Any other command discards parts that an election has cut off. The limit of 24 MiB on
imported small outputs now applies to one task's inputs and to the result, which are what must fit in a frame.

**Other options.** A lower inline size for large runs would make those outputs non-durable, so the retry would execute them again.
A reference to the failed run's record is not safe in a replay, since the history may already hold its deletion.

**Tests.** `large_run_cannot_be_retried_or_reused.py`, and
`test_operation_in_parts_survives_a_snapshot_and_ignores_cut_off_parts`.

**Cost.** The shard's other commands wait behind the parts. A client can make a replica buffer 256 MiB per connection instead of
64.
