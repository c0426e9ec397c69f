# N224: a drain dropped its outputs after 5 s without a leader

**Found by.** A model tester, on 0.4.0.

**Symptom.** A worker drained during a pause of the store, exited, and a nondeterministic run failed although another worker was
connected.

**Cause.** Five seconds without any reply counted as the absence of peers.

**Fix.** Only a shard's reply that it has no other worker ends the hand-over, and only for that shard. The limit of 300 s remains.
A unit test had pinned the 5 s, and now expects the worker to stay.

**Tests.** `drain_abandons_outputs_in_short_outage.py`, and `test_drain.py`.

**Cost.** A worker with unfinished runs whose store is down takes 300 s to stop, unless it gets a second signal.
