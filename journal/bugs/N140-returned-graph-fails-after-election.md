# N140: a leader change while the large worker restarted failed a correct run

**Found by.** A model tester, on 0.4.0.

**Symptom.** A returned graph with `cpus=4` failed with `InvalidArgumentError` instead of waiting.

**Cause.** The final verdict used the capacities that the current leader had seen.

**Fix.** The leader logs each capacity that no earlier worker of the pool covered, and a returned graph fails only if it fits none
of those. `submit` still refuses by the current leader's view, which loses nothing.

**Tests.** `returned_graph_fails_while_large_worker_restarts.py`.

**Cost.** One log entry per larger capacity. After a pool's large workers are gone for good, such a graph waits with a stall
reason.
