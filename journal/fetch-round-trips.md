# The round trips of a fetch

Among 1,000 workers, 0.3.0 opened 0.5 to 1.0 peer connections per task. The goal was a first fetch of one round trip,
or connections that are kept.

## Roofline

A request and its answer take one round trip, and a new TCP connection one more. TCP Fast Open would remove that one, but
its server side needs a sysctl, and a cookie from an earlier connection. The Noise handshake adds none: its first message
carries the request ([transfer-encryption.md](transfer-encryption.md)).

Connections are kept, up to one idle one per 2 MiB of the memory limit and 4,096 in all. So a worker with 2 GiB connects to each
of 1,000 peers once, and the measured rate is that of a cluster in its first minute. On 256 workers, a run of 40 s opened 0.27 connections
per task, for 0.65 fetches.

## Counts

`experiments/fetch-round-trips/count_round_trips.py` adds 100 ms in a proxy. One reader fetches twice from each of four new peers, in this order. It opened
four connections. The proxy hides TCP's handshake, so add 1 for a new peer, and it hides slow start.

| Round trips: new peer; known peer | 100 kB | 100 kB | 1 MB | 3.4 MB |
|---|---|---|---|---|
| 0.3.0 | 1.0; 1.0 | 1.0; 1.0 | 3.1; 2.1 | 6.2; 2.3 |
| Now | 1.1; 1.0 | 1.1; 1.0 | 1.1; 1.1 | 2.1; 1.3 |

So the handshake was not the cost that it seemed. The further round trips were grants, because the window was too small for the path.

## Changes

1. **One grant window** (`transport/flow_control`) serves fetches and uploads. It covers 8 ms and four median latencies. Two of the best
   latencies had left a tunnel's link half idle. The table shows this change alone, since the proxy hides the next two.
2. **A new socket starts with a receive buffer of 2 MiB,** and its hello carries the last ACK of TCP's handshake. The buffer is grown through
   `SO_RCVLOWAT`, because `SO_RCVBUF` would end its automatic tuning.
3. **Lost packets.** A second connection attempt starts after 40 ms, where the kernel repeats a SYN after 1 s. The least retransmission
   timeout is 50 ms instead of 200, from Linux 6.15 on.
4. **A holder serves as many readers as fill a window,** 2 to 32, before it redirects the others. A redirect costs a round trip and a connection.
5. **A worker connects to the store while a durable task runs.** A first upload then needs no handshake.

The gains of 2 to 5 by themselves are **not measured**: the figures of their trials were not kept. `benchmarks.fetch_traffic`
and `experiments/fetch-round-trips/variants.py` switch 1 to 3 off one by one, on separate machines.

On 256 workers at 80% load (seed 603, scale 0.056, one run each), fetches took 131 ms of the mean critical path in 0.3.0 and 87 ms at `dadc1c9`, of
about 5 s. Placement changed too, and moved 356 kB per task instead of 497, so this is no gain of the transport alone.

## Saving a run's output

In the same runs, all commits of the mean critical path took 326 and 275 ms. It has about seven, and only the last one uploads.

`experiments/saving-outputs/round_trips.py` counts 2.2 round trips for an upload of 0.2 to 3 MB, as in 0.3.0: the request and its grant, then the data
and the receipt. `upload_load.py` times the rest, for blobs of 56 kB to 3.4 MB, with three replicas on one disk of an idle 8-core VM. One run of 5 s per row:

| Uploads per second | Upload p50; p99, ms | A log's `fdatasync` beside them | The same on a loop device | Its `fdatasync` |
|---|---|---|---|---|
| 10 | 8.5; 18 | 0.8; 3.0 | 15; 28 | 1.4; 3.8 |
| 50 | 9.0; 26 | 0.7; 2.8 | 18; 39 | 1.3; 5.3 |
| 100 | 15; 69 | 1.0; 4.2 | 28; 85 | 1.9; 10 |
| 150 | 16; 65 | 1.0; 3.7 | 23; 91 | 1.6; 7.7 |

I expected the blobs' syncs to explain commits of 20 to 30 ms. They add about 0.5 ms to a log's median sync.

A copy costs the blob process 6 to 10 ms of CPU, for a mean of 0.8 MB. In a profile on a loaded machine, thread switches were 15% of that, creating the
file 10%, writing it 7%, and syncs 5%. Copies in user space were 4%, the cipher 3% and the hash 1%. So the cost is per blob and per thread call, not per byte.

On 256 workers at `06cfab2`, saving took 62 ms of a mean critical path of 4.3 s, and fetches 82 ms. With `os.nice(5)` in the blob process, saving took 67 ms,
and commits stayed at 20 ms (p50) and 150 ms (p99). That was one run each, on nearby commits, and the change was dropped.

Not built, since each would save 5 to 10 ms of a run of 3 s or more:

- **Data before the grant** saves one round trip. The tiles of a map would then arrive unasked from hundreds of workers, which is what grants
  prevent ([saving-outputs.md](saving-outputs.md)).
- **One sync instead of two** needs a blob to get its name before it is durable, or a restart to adopt partial files. Repair relies on
  a name meaning a durable copy.
