# Overload that fed itself

## Problem

The first peak runs on a machine that was also busy with other work did not degrade, they collapsed:
2,441 tasks/s of 14,762 offered, p50 slowdown 24, and 28,229 tasks taken over from workers that were
alive. A second run showed about ten elections per shard in 45 s. No result was wrong.

## Causes

Every timeout in the system answered slowness with more work.

| Timeout | What it did | Change |
|---|---|---|
| Leader silent for 0.6 s | 1,000 workers each opened two probe connections every 0.3 s, to the followers that had to acknowledge the leader. | A probe waits at the follower for 4 s, and is answered if that follower wins. |
| Delegation unclaimed for 0.15 s | The sender placed it again and sent another heartbeat. Delegations rose from 69,000 to 164,000. | The timeout doubles on each repeat and decays. |
| Heartbeat interval | Heartbeats piled up at a slow leader. | One heartbeat in flight. |
| Datagram unanswered for 0.1 s | The fetch opened a TCP connection: 28,001 timeouts. | The timeout adapts. |
| Worker suspected | Releasing it scanned every output of every run. | Only runs that it took part in. |

Replicas also get their own session, because Linux shares CPU between sessions before processes.

These went in together, so their separate gains are unknown. After them the same arrivals ran with no
election and p50 2.0, on a machine that was quieter too.

## A wrong guess

Workers at nice 8 and executors at nice 10 looked like a free way to protect the store. The run queue
then held 700 processes while 20% of the CPU time was idle: this kernel packs light tasks onto few
cores by weight. Without nice, p50 went from 2.0 to 1.5. It was removed.

The replicas' own session was then tested by itself at peak, one run each on the same arrivals:

| Replicas | Their wait per wake | Workers' wait per wake | p50 slowdown |
|---|---|---|---|
| In their own session (kept) | 0.14 ms | 3 to 10 ms | 2.2 |
| In the workers' session | 1.1 to 1.5 ms | 0.9 to 1.4 ms | 3.1 |
| On 4 dedicated cores | 0.5 ms | 3.4 ms | 1.8 |

Repeats of the first row ranged from 1.4 to 2.2, so dedicated cores showed no gain. With more replicas the
sessions starved the workers, and [niceness replaced them](cpu-priorities.md).
