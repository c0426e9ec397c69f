# N20: 60,000 concurrent calls all timed out

**Found by.** A model tester, on 0.4.0.

**Symptom.** They also slowed other users, for up to 8 s.

**Cause.** The leader closed the connection at 50,000 pending requests, and the client sent them all again.

**Fix.** A client has at most 1,024 requests in flight per shard, besides watches. An overloaded leader answers
`ClusterOverloadedError`, and only to connections with 16 or more pending requests.

**Tests.** `request_burst_livelocks_shard.py`. Another user's slowest run took 0.3 s.

**Cost.** One semaphore per call.
