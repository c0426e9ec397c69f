# N183: a client on a slow link could never read a large result

**Found by.** A model tester, on 0.4.0.

**Symptom.** A reply of 18 MB took 15 s, and the client replaced its connection after 10 s without a complete message.

**Cause.** Silence was counted in complete messages.

**Fix.** An advancing read or write counts as a sign of life on both ends ([N116](N116-ready-joins-disconnect-worker.md)).

**Tests.** `slow_link_never_reads_result.py`, and `test_transfer_has_progress_only_while_the_peer_reads`.

**Cost.** None.
