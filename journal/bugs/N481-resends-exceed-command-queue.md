# N481: Resends above the leader's queue limit closed each new connection

**Found by.** A model developer, with the simulator's `lowered` scenario (seeds 7, 110 and 233). It has not been seen at the real limit of 500,000 commands.

**Symptom.** A worker with more unanswered commands than `MAX_QUEUED_COMMAND_COUNT` never got a result, and kept its tasks or runs.

**Cause.** Its resends filled the queue, so the leader closed the connection before any result. The next connection resent them all.

**Fix.** While the queue is full, the leader stops reading a connection that sends a command, and does not count its silence.

**Failed attempt.** One connection at a time could overfill the queue until its first heartbeat. The others were still closed, and each reconnect
added reports of lost outputs, so a run missed its recovery bound.

**Tests.** `test_lowered_limits.py`. The scenario lowers 15 limits of offers, claims, results, heartbeats and send windows, and uses the production `Connection`.

**Cost.** The queue can exceed its limit by one read per connection. While it is full, the loss of a paused connection's worker is not detected.
