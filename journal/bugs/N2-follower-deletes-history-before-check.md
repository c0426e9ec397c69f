# N2: a follower deleted its history before it checked the received one

**Found by.** A model tester, on 0.4.0.

**Symptom.** With one corrupt byte on the leader, the follower and then the leader restarted empty, and the shard needed
`force-verify`.

**Cause.** `read_snapshot` replaced the file before `open` checked it.

**Fix.** That of N1: nothing is published before it is verified.

**Tests.** `corrupt_history_spreads_by_snapshot.py`.

**Cost.** See N1.
