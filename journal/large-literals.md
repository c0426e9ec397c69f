# Large literals

The mean of a 381 MiB array in memory took about twice its limit after [the earlier changes](equal-inputs.md#381-mib-of-literals).
The limit is the time to hash it, sync two copies, read one and compute the mean in sequence: 1.3 to 1.5 s here. The aim is at most twice that.

All figures are from three cores of a saturated machine, where the run is bound by CPU time. **None is from an idle machine, or from more cores.**

## Where the time went

| Process | CPU seconds, of 7 | Work |
|---|---|---|
| Client | 1.3 | Two copies 0.22, XXH3 0.05, SHA-256 0.4, the search for its own secret 0.18, sending |
| Three blob processes | 4.3 | Each hashes and writes a copy, mostly into fresh pages. The third hashed its copy twice. |
| Workers and executors | 1.1 | SHA-256, copies, and faults of base pages in the event loop |

Five hashes of 0.35 s, three writes and four transfers give a least cost of about 4 s. Without the third copy it is 3 s.
The search had been missed earlier, since it runs in the event loop's thread, between compilation and upload.

## Changes

| Change | Gain by itself |
|---|---|
| The search for the secret uses `memmem`, in threads | 0.18 to 0.06 s. It saves little CPU time. |
| A blob that was searched is not searched again | 40 submissions of one 60 MB array: 5.7 and 5.0 s to 4.4 and 3.8 s |
| A repair leaves the hash to its writer | One hash of five, and none in the event loop. It did not shorten the run: see the next table. |
| The third copy of a new literal starts after 3 s, instead of 0.5 | About 0.6 s |
| A thread gives a worker's literal huge pages, as for a fetch from a peer | With one worker and one replica, a first run's tasks took 0.83 to 1.10 s instead of 0.98 to 1.28. Later runs reuse pages, and gain about 0.1 s. |

**The third copy** competed with the run's first reads, for the two replicas that have the literals. Dask's large runs are deleted with their result, so a short one now makes no third copy.
The price is 2.5 s more with two copies, which P1 and P4 allow. Outputs are unaffected. A health check, a verification and a change of members end the delay at once.
The delay is a constant, so the copy still competes with reads that last longer.

Seconds, and the ratio to the limit. The runs of a column alternated. In the first two, other processes also used these cores for some of the time.

| | Series 1 | Series 2 | Series 3 |
|---|---|---|---|
| Before | 5.05, 3.51, 3.46 (2.5, 2.6, 2.5) | 3.04, 3.57 (2.1, 2.5) | 4.03, 3.10, 3.36, 3.36 (2.8, 2.3, 2.4, 2.2) |
| Threads for the search, and one hash | 4.32, 3.72, 3.70 (2.8, 2.6, 2.7) | 3.37, 4.29 (2.7, 3.0) | |
| Also the delay | 3.63, 2.76, 3.33 (2.6, 2.0, 2.5) | | |
| Also huge pages | 3.51, 2.82, 3.13 (2.5, 2.0, 1.5) | 2.75, 3.57 (1.7, 2.5) | 2.60, 2.91, 2.80, 2.82 (1.9, 2.1, 2.0, 1.9) |

An earlier series on shared cores showed no gain: 4.72, 3.69 and 4.31 s before, 4.44, 3.42 and 4.66 s for the second row, and 3.72, 3.75 and 4.94 s for the third.
The second row may be slower than the first, perhaps because a faster repair takes more CPU time from the workers. So the run is about 18% shorter, and on three busy cores still at its aim, not clearly below it.

**The delay was taken back before the release,** and is now `later-third-copy.patch`. Admission reserves no space for pending copies, and the same delay for outputs had
[left a full shard unverified](results-across-shards.md). Large literals would do that too. It gave most of the 18% on three busy cores. Without it, the case has [1.2 to 1.4 on an idle machine](release-timings-0.6.md#the-hard-cases).

## Options that lost

These had one replica and one worker, so that a core was free for each thread. The patches are in `experiments/large-literals/`.

| Option | Phase without it, s | With it |
|---|---|---|
| `replica-hash-thread`: hash and write a chunk in parallel | Upload: 0.61-0.96 | 0.62-0.88 |
| `reader-hash-thread`: the worker hashes outside its event loop | Tasks: 0.78-1.06 | 0.78-1.00, with more CPU time |
| `client-page-thread`: a thread faults in the copy's pages | Copying: 0.30-0.34 | 0.28-0.36 |

Not built:

- An upload during compilation. The shard is chosen after it, and no byte may leave before the search for the secret. It could hide up to 0.5 s.
- A single copy of a strided chunk. `ravel` costs 0.08 s, and the pickler needs a contiguous buffer.
- `LargeFrameReader` in the blob server, which would save a copy of each uploaded byte. The handshake can end inside a frame, which that reader does not expect.
