# N117: a worker's resent graphs closed each new connection

**Found by.** A model tester, on 0.4.0.

**Symptom.** After a store outage, a worker resent 72 commits with graphs of 4 MB in one loop iteration, and aborted its own
connection, forever.

**Cause.** That of [N116](N116-ready-joins-disconnect-worker.md), on the worker's side.

**Fix.** The same send window.

**Tests.** `resent_graphs_disconnect_worker_forever.py`, `test_burst_above_the_write_buffer_limit_arrives_in_order`,
`test_transfer_has_progress_only_while_the_peer_reads` and `test_worker_is_not_suspected_while_a_long_transfer_advances`.

**Cost.** As for N116.
