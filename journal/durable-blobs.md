# Durable blobs

Outputs of 60 MB cannot pass through the Raft log, yet a completed run's outputs must stay readable.
So a blob is synced first and referenced later, and everything that can happen in between (a wipe, a
sweep, a restart) must either keep the blob or reject the reference.

All timings are rough: three replicas shared one virtual ext4 disk, and other work kept the load
average of the 32 cores between 30 and 240.

## Which receipts a GC epoch invalidates

| Option | Verdict |
|---|---|
| Every older receipt | Not built. Deletions start up to ten epochs a second and a 60 MB upload takes 0.2 s, so uploads would starve. |
| Those in the same hash bucket | Not built. A plan with 1,000 literals hits some swept bucket almost always. |
| Only those for the deleted blobs | Chosen. The ledger keeps the last 32,768 tombstones, and rejects receipts older than the rest. |

## Races

| Race | Rule |
|---|---|
| An upload finds the file present, then a queued unlink removes it | A receipt carries the last epoch whose deletions had *finished* before the upload began, not the applied epoch. Uploads never wait for sweeps. |
| Log replay repeats a deletion after the blob was uploaded again | The swept epoch is synced before a receipt carries it, and epochs up to it never run again. |
| A lagging replica deletes a blob that the log later references again | Its receipt was stale, so it is not in the majority. It repairs when it applies the reference. |
| A replica is wiped between upload and commit | After its nonce entry the receipt is rejected. Before it, the replica must fetch the blob to become verified. |
| A catching-up replica waits for a blob that is deleted or lost | It stops waiting when the reference goes, or when every peer answers that it has no copy. A silent peer is not an answer. |
| A lagging replica is always among the first two to answer | If the receipts disagree on the epoch, the client waits up to 0.5 s for the others. |

Each rule but the last has a test in `tests/integration/test_blob_service.py`.

## Small blobs

The first version wrote a file per blob from 16 threads, on the guess that the file system would
group the syncs. Wrong: 1,000 blobs of 16 kB took 2.2 to 2.4 s against 0.1 s for the same bytes in
one file, and the median Raft commit took over 40 ms meanwhile.
`experiments/durable-blobs/small_writes.py` isolates one replica's writes (three runs):

| Design | Duration | Slowest concurrent WAL sync |
|---|---|---|
| File per blob, 16 threads | 1.0 to 1.6 s | 20 to 110 ms |
| File per blob, 2 threads | 1.6 to 3.0 s | 10 to 116 ms |
| File per blob, one `syncfs` per 50 | 0.4 to 1.3 s | 29 to 154 ms |
| SQLite rows, one commit per 50 | 0.14 to 0.16 s | 9 to 16 ms |

SQLite also brings the index and the compaction that a pack file would need. With group commit the
1,000 uploads take 0.33 to 0.43 s, and a single one 2.6 ms instead of 9. The price is that one damaged
page can cost a replica all its small blobs, so it renames the file and repairs.

The threshold of 256 KiB lies between these two sizes (three alternating runs):

| Upload | Files | Rows |
|---|---|---|
| 500 of 208 kB | 1.03 to 1.13 s | 0.90 to 0.94 s |
| 200 of 496 kB | 0.63 to 0.70 s | 0.86 to 0.91 s |

This range is still 3 to 5 times slower than a plain write (0.2 s). Append-only pack files would
close the gap, and were not built.

## Large blobs

Blobs move as 1 MiB messages, eight in flight. Framing copies each chunk, which is what lets an upload
return at a majority: the slowest replica holds no reference to the caller's buffer. A replica that
has received the last chunk finishes; any other aborts and repairs later.

Eight concurrent uploads of 60 MB, with commits timed from another process (three runs):

| Sync interval, threads | Upload | Median commit |
|---|---|---|
| 8 MiB, 4 | 0.72 to 0.95 s | 4.6 to 21.7 ms |
| 2 MiB, 4 (chosen) | 0.71 to 1.03 s | 8.9 to 9.2 ms |
| 2 MiB, 2 | 1.04 to 1.20 s | 7.8 to 13.3 ms |
| 1 MiB, 2 | 0.81 to 1.87 s | 3.9 to 15.2 ms |

Plain writes of the same bytes took 0.8 to 2.2 s, so these uploads saturate the disk, and commits do
slow down: the slowest took 66 ms with the chosen setting. The first version of the benchmark timed
commits on the uploader's own event loop and reported a median of 75 ms; the 40 ms above has the
same flaw. One client reads about 500 MB/s. `sendfile` and `recv_into` were not tried.

## Many small outputs, and commits during bulk uploads

Reading 1,000 blobs of 16 kB took as long as writing them with syncs. Each read was a thread call, and
four threads and the event loop handed the GIL to each other. Saving took 0.26 s even on tmpfs, because
the client starts three tasks and three requests per upload. Commits during bulk uploads took 3 ms on
tmpfs and 12 ms on disk, so they waited for the device, not for the event loop.

`python -m benchmarks.blobs` on an 8-core VM, three alternating runs. The plain write of the same 480 MB
varied between 1.8 and 2.9 s, and was slower for the last two rows.

| Variant | Save 1,000, s | Read 1,000, s | `Run.result()` of 1,000, s | Save 8 x 60 MB, s | Median commit meanwhile, ms |
|---|---|---|---|---|---|
| Before | 0.36-0.57 | 0.31-0.56 | 0.19-0.32 | 0.69-1.02 | 6.8-12.2 |
| Concurrent reads share a query; one blob sync at a time | 0.48-0.67 | 0.10-0.15 | 0.19-0.27 | 1.22-1.42 | 4.9-6.3 |
| Also: uploads of one loop iteration share a request; 64 small reads in flight | 0.20-0.27 | 0.13-0.15 | 0.08-0.18 | 1.16-1.30 | 4.8-6.1 |

The two changes of each row affect different columns. The sync limit by itself, three alternating runs:

| Syncs in flight, interval | Save 8 x 60 MB, s | Median commit, ms | Slowest commit, ms |
|---|---|---|---|
| 4, 2 MiB | 0.91-1.34 | 10.0-16.2 | 36-80 |
| 1, 2 MiB (chosen) | 0.94-1.33 | 3.6-6.0 | 29-38 |
| 1, 1 MiB | 1.43-1.73 | 3.9-4.8 | 39-49 |

The two tables disagree on whether the limit slows bulk uploads; it may cost up to half again their time.

Two attempts were dropped. One multi-row `INSERT` per group gained nothing (0.46-0.50 s against 0.28-0.47)
and raised the replica's peak for 208 kB blobs from 51 to 78 MB. Huge pages for the read buffer cut one
60 MB read from 0.17-0.22 s to 0.11-0.14 s, but eight at once took over 1 s in four of six runs.

## Object storage

Replicas proxy the bytes, so credentials stay on store machines and the digest is verified before an
object becomes visible. Presigned URLs would save a hop but allow neither that check nor clients
without a route to the bucket.

With one key per blob, a DELETE from a paused replica could arrive after the blob was uploaded and
referenced again, and no delay makes that safe. So the key ends in the GC epoch of the upload, and an
epoch deletes only earlier keys. A read costs one more request, a listing. On SeaweedFS over loopback,
60 MB took 0.42 to 0.63 s to save and 0.35 to 0.91 s to read.

## Bugs

| Bug | Found by |
|---|---|
| A replica that repaired a 2 GB blob grew to 2 GB. A timer closure referred to itself and to the reply, so every chunk waited for the cycle collector. After the fix the same workload peaks at 245 MB. | Reading `VmHWM` after a real run. The benchmark sampled RSS after each case and missed it. |
| Tracebacks of cancelled uploads kept views of the caller's buffer, so its map could not be closed. Views are now released explicitly. | The paused-replica test. |
| With object storage a client always used the same replica. If that one lagged, every receipt for a recently deleted blob was stale. Uploads now start at a random replica. | The late-deletion test. |
| On SeaweedFS a part that is in flight during an abort is stored afterwards. obstore aborts without waiting for parts, so this is not fixed; the test checks that no object and no open upload remains. | The refused-upload test. |
