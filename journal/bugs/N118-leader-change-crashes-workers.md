# N118: a leader change crashed busy workers

**Found by.** A model tester, on 0.4.0.

**Symptom.** A worker with over 64 runs and a blocked task exited with `OrderedDict mutated during iteration` when it reconnected.

**Cause.** `repeat_reports` iterated a live view of the shard's runs. Each report could append a heartbeat, from the previous
connection's state, which reordered those runs.

**Fix.** The heartbeat state is reset first, no command carries a heartbeat until the connection's first one is answered, and the
reports iterate a copy.

**Tests.** `leader_change_crashes_busy_workers.py`.

**Cost.** One list copy per reconnect.
