# N128: concurrent large submissions were never sent after an outage

**Found by.** A model tester, on 0.4.0.

**Symptom.** 80 submissions of 4 MB all timed out on a recovered cluster.

**Cause.** That of [N116](N116-ready-joins-disconnect-worker.md), on the client's side.

**Fix.** The same send window. A request above the frame size now fails its own call at once, with `GraphTooLargeError` for a
submission, and leaves the connection open.

**Tests.** `concurrent_large_submissions_never_sent.py`, `test_handled_send_error_keeps_the_connection`,
`test_burst_above_the_write_buffer_limit_arrives_in_order`, `test_transfer_has_progress_only_while_the_peer_reads` and
`test_worker_is_not_suspected_while_a_long_transfer_advances`.

**Cost.** As for N116.
