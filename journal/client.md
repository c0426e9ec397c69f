# The client: choosing a shard, and one core for two interfaces

## Problem

A submission must create at most one run, avoid shards without a quorum, and take under 10 ms for
30 tasks. Once a request may have reached a leader, no other shard is safe, so the choice has to be
right before the first send.

## Choosing a shard

The client pings a random shard, adds the next one after 0.2 s without an answer, and submits to the
first that answers. Two refinements were timed by switching each off, alternately, three times:
30-task submissions, 2 shards, 2 workers. The machine had a load average above 50 from other work,
so the figures are rough.

| All shards up, 200 submissions | Median submit time (ms) |
|---|---|
| Ping before every submission | 4.32, 4.33, 3.97 |
| No ping if the shard answered in the last 0.25 s (chosen) | 4.03, 3.63, 3.56 |

| One shard killed, 40 submissions | Submissions over 100 ms |
|---|---|
| Uniform choice | 12, 18, 20 |
| A shard that missed a ping goes last for 5 s (chosen) | 1, 1, 1 |

The price of skipping the ping: a submission within 0.25 s of a shard's silent failure stays with
that shard until it recovers or the timeout ends.

- The first version waited out the whole timeout when a shard died during the blob upload. A short
  upload timeout would restart large uploads forever, so pings now run beside the upload, and the
  client moves only after 3 s without a leader.
- After an overload or stale-receipt refusal the client keeps the shard and the run ID. The
  connection may have sent the request to two leaders, and then only the run ID deduplicates it.
- Runs with an idempotency key all go to shard 0. Any hash over the shard map moves some keys when
  a shard is added, and asking every shard first races with a client that has an older map. The
  price is that keyed runs do not spread and need shard 0. Hashing over the cluster's initial shard
  count would spread them; it needs that count in every cluster file and was not built.

## One core

`AsyncClient` holds all protocol logic, and `Client` runs it on one loop thread. Compilation and
unpickling stay in the calling thread, where Ctrl-C interrupts them.

## Bugs found

- The 2,000-way fan-in test hung with 2,000 of 2,001 tasks committed. The first guess was a race in
  the join, but 58 similar runs from a script all passed. A stack dump showed the worker looping
  between fetch and pin. `limits.py` defined `MAX_CODE_CACHE_SIZE` twice, so the code cache held
  4,096 bytes and the test's function and environment evicted each other. A test now rejects a
  repeated name.
- A screenshot showed 0 of 12 slots busy during a run. The dashboard asked a random shard, and a
  worker reports only every 9 s to a shard on which it owns nothing. It now takes each worker's
  newest report over all shards.
