# N116: wide joins closed each new connection of a worker

**Found by.** A model tester, on 0.4.0.

**Symptom.** After a worker restart, the specs of 16 joins with 24 MB of inline inputs each exceeded the leader's write buffer.
The leader closed the connection, and sent the same specs on the next one.

**Cause.** The only response to 256 MiB of unsent data was to abort, although one side's own burst could reach that size.

**Fix.** A connection between a leader and a worker, and a client's connection to a leader, now have a send window: above 8 MiB of
unsent data, messages wait unencoded and in order until the peer has read more. A leader's replies to a client wait in their
coroutines, and the connection closes only if the client reads nothing for 10 s. Both ends also count an advancing transfer as a
sign of life, since the silence timeouts (2 s and 10 s) would otherwise restart a long transfer on a slow link forever.

**Other options.** Sending handles instead of specs would not work for the claim with which a restore starts, and would repair
only this sender.

**Tests.** `ready_joins_disconnect_worker_forever.py`, `test_burst_above_the_write_buffer_limit_arrives_in_order`,
`test_transfer_has_progress_only_while_the_peer_reads` and `test_worker_is_not_suspected_while_a_long_transfer_advances`.

**Cost.** One attribute test per message, and one addition per write. Not measured.
