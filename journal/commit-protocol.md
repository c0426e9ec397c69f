# The commit protocol

## Problem

A task's end must do three things: fix its output, decrement its successors' counters, and make
somebody responsible for the successors that became ready. If these are separate steps, a crash
between two of them strands a join or fires it twice. Wukong has the second fault: a replayed parent
increments the Redis counter again.

## Options

| Option | Store round trips per task | Why not |
|---|---|---|
| Put-if-absent on the output, then one decrement per successor | 2 | A crash in between needs a repair scan, and a repeated decrement needs a per-edge marker. |
| Shard counters by task | 1, but across shards | A commit becomes a distributed transaction. Runs are small next to a shard's capacity, so sharding by run balances as well. |
| Leases on tasks | 1, plus renewals | Safety would depend on clocks. |
| **One entry: first commit wins, decrements, and hands the ready successors to the committer** | 1 | Chosen. |

These were compared by argument, not built. The store candidates were measured before the engine
existed (3 replicas, fsync, put-if-absent plus a join arrival):

| Candidate | ops/s unbatched | Server CPU µs/op | 2,000-way join | Verdict |
|---|---|---|---|---|
| etcd 3.4.23 | 6-9k | 590-900 | 202-272 ms | Sound, but no server-side logic, so the single entry is impossible. |
| Valkey 9.1 with Lua | 12-20k | 60 | 119-937 ms | A failover can lose acknowledged writes. |
| Tarantool 2.6 | 14k | 133 | 112 ms | The packaged version has no elections. |
| pysyncobj 0.3.17 | 36k | 54 | | Made no fsync call. |
| A Python log with group commit | 45-68k | 21-30 | 57-69 ms | Chosen, at the price of writing Raft. |

## Details that a first design got wrong

Each was found by working through message orders on paper, before the simulator existed.

- **A repeated commit must not return specs.** After a reconnect, a worker can learn of its successors
  from a heartbeat, delegate them, and only then get the repeated commit's answer. With specs in it,
  it would run them too. A repeat returns tickets, and a ticket runs only after a claim.
- **"Same owner, next epoch" does not identify a repeated claim.** A worker claims a task, gives it to
  a puller, and then receives a duplicate of the old ticket. Its second claim looks like a repeat, and
  both workers run the task. The assignment stores the claim's request ID.
- **A suspicion must not erase the holder.** Clearing it makes readers skip a live worker, and a
  nondeterministic output then fails its run because of a reset connection. The holder stays, and a
  restore that no reader asked for cannot fail a run.
- **Counting lost owners punishes bystanders.** Tasks queued beside one that kills workers are lost as
  often as it is. After 5 losses a task runs alone, and only losses while alone count.
- **A result needs a bound.** A claim of 1,000 tasks with 1,000 inputs each exceeds a frame, and the
  resend would close the connection forever. Past 8,192 inputs a result lists tickets, not specs.

## One repair mechanism

The first plan had four message kinds: heartbeats, "what do I own" after a delegation timeout, run-end
notifications and cancel notifications. One request now does all four: a heartbeat names the worker's
runs, and the reply lists owned tickets and finished runs. It is not logged, and it cannot be missed in
a leader change. The price is that a cancel takes up to 0.7 s to reach a worker.
