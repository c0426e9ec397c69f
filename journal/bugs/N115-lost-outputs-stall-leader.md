# N115: many lost outputs made a shard unavailable

**Found by.** A model tester, on 0.4.0.

**Symptom.** After a worker with 150,000 needed outputs crashed, the leader answered nobody for minutes.

**Cause.** Each restore is a directed offer, which was repeated every 0.5 s. One pass took longer than that, so every tick
repeated all of them, and each repeat queued further claims.

**Fix.** `DirectedOffers` handles at most 2,048 tasks per tick, with runs taking turns of 256. A run has at most 4,096 unclaimed
tasks on offer. Repeats back off to 2 s, and wait while the run's claims are being logged. Retries and declined tasks take the
same path.

**Tests.** `lost_outputs_make_shard_unavailable.py`, and `test_offers_of_many_lost_outputs_are_bounded_and_all_tasks_get_one`.

**Cost.** A shard starts at most about 20,000 restores and retries per second. A twice lost offer is repeated after 1 s instead of
0.5 s.
