# N200: a worker on a slow link never started a wide join

**Found by.** A model tester, on 0.4.0.

**Symptom.** The spec took longer than the silence timeouts, so each connection was replaced before it arrived.

**Cause.** Silence was counted in complete messages.

**Fix.** An advancing read or write counts as a sign of life on both ends ([N116](N116-ready-joins-disconnect-worker.md)).

**Tests.** `slow_worker_link_never_starts_join.py`, and `test_transfer_has_progress_only_while_the_peer_reads`.

**Cost.** None.
