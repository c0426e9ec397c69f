# What "healthy" means for a replica

## Problem

An operator emptied `blobs/` on each replica in turn, each time after `caravel shard` showed no
`unverified` replica, and lost 12 of 20 outputs of 60 MB. `verified` was Raft's flag: it said that the
log was as new as the continuity marker. Blobs were fetched by a background scan that nothing waited for.

Writing tests for the kind found five more ways to be reported healthy without a blob.

| Case | Cause in 0.2.1 |
|---|---|
| The replica was paused or down during uploads | Repair began 0.6 s after the reference was applied. |
| It had not applied those entries yet | A follower does not know how far the log has advanced. |
| `blobs/` was removed or renamed while it ran | The next scan was up to a day away, and could not write: the directories were gone. SQLite kept using the unlinked file. |
| Files were overwritten | The scan checked only that a name existed. |
| Files were lost between an upload and its commit | The nonce had not changed, so the receipts stayed current. |

## Decision

A probe is a barrier. The replica asks the leader for its applied index, applies up to there, and
waits for the blobs that were pending at that moment. It is healthy if that takes less than a second.
Later blobs do not count, so a steady load does not keep it unhealthy.

The result replaces `is_verified` in every report, instead of being a new state beside it: the
documented procedure was to wait until no replica is `unverified`, and scripts that follow it become safe.
Voting is unchanged. A replica with an intact log and no blobs still votes, since stalling the shard
would not bring a blob back.

### Noticing a loss

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Scan all references for each probe | A month of tiled maps is millions of blobs, and the dashboard probes every second. |
| Scan periodically, and report the last result | Wrong for the minutes after an `rm`, which is when the operator asks. |
| Compare the directories' modification times | The replica's own writes change them, and an overwritten file does not. |
| inotify on the 257 directories | Chosen. The event is queued before the other process's call returns, so a probe that drains the queue cannot miss it. It costs nothing while idle. |

Any event that the replica did not cause starts the same audit as a restart, so there is one recovery path.

### What an audit reads

Reading every blob at each start would take 17 minutes per TB at 1 GB/s, on the disk that syncs the log.
So the replica records each minute that all its files were intact, and an audit reads only the files whose
change time is later. The modification time would not do, because `cp -a` and `rsync` set it. The table of
small blobs is always read, since the replica's own writes change its time. Corruption below the file
system changes no time and raises no event: only a read or the scrub finds it.

### Receipts

A new nonce would revoke a replica's receipts, but it also removes its vote, after every restart. Instead an
audit ends by logging a GC epoch that makes all earlier receipts stale. An upload in flight then asks again, and
sends no large blob that the replica still has.

## Swallowed errors

| Site | Now |
|---|---|
| A repair that fails on the local disk | A warning, a counter and the replica's `problem` |
| An upload or read that fails on the disk or the bucket; only the caller was told | The same warning and counter |
| A worker survived any `OSError` or `CaravelError` in a callback or task, and held that task forever | It exits. |
| uvloop treats an `OSError` from a message handler as a socket error, and closes the connection without a log line | The connection converts it to an internal error. |

The test of a failing repair found another bug: after a failed `fsync` or rename, the cleanup entered a closed
file, and the `ValueError` stopped the replica.
