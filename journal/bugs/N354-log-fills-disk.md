# N354: admitted runs filled the disks with log, and no replica could start

**Found by.** A model tester, on real processes. 0.4.0 has it too.

**Symptom.** Runs had more inline outputs than the disks had room for. All replicas exited, failed to start, and no run could be deleted.

**Cause.** Only submissions and uploads checked the disk. Commits went on while the history had no room, so no snapshot shortened the log.
An unverified start also copied the whole log to its other file.

**Fix.**

- While its own disk or a majority has under 128 MiB free, or a 32nd of a small disk, the leader holds back all commands about tasks and
  workers, in their order. Cancellations and deletions pass. If only its own disk is full, it hands over.
- The history and snapshots leave 2 MiB. A snapshot is taken again if the log's next base record would not fit.
- A start appends its new nonce, and rewrites the log only if it is corrupt.
- While the history has no room, `list_usage` fails with that reason and a time report omits the unwritten runs. Both had waited.

**Tests.** `saved_runs_fill_disk_with_log.py`, and one test each in `tests/unit/test_raft_storage.py` and `test_command_fuzzing.py`.

**Cost.** One `statvfs` call per tick and per 256 KiB of entries. With a bucket, the leader now also measures each replica's disk five times a
second. Not measured.

## Followers with smaller disks

The case `--large-leader-disk` then failed in a whole CI run: both followers reached 0 bytes, and one did not start again. A trace of the
files' sizes showed three causes, and reading showed a fourth.

| Cause | Fix |
|---|---|
| A measurement was up to 0.2 s old. Meanwhile the log grew by 8 MB, and the follower's history took up to 16 MB. | Each log byte since a measurement counts eight times, so the steps shrink near the limit. The leader checks after each 256 KiB that it proposes, and the first batch after a hold has 64 commands. |
| Equal followers differ by a history transaction or a snapshot. One reached 0 before the majority counted as full. | One running replica below the reserve holds the commits once a majority is silent or below three times the reserve. |
| A snapshot left only 2 MiB. | Like the history, it leaves its own size, from 2 to 16 MiB. |
| Only the leader's disk could refuse a submission, whose plan is in the log. | The leader also refuses a plan that would take a majority below the reserve. |

Held commands now also count toward the queue limit, and a handover prefers a follower that answers. It could choose a dead one whose
last measurement had room.

The followers' lowest free space was 0 to 4.8 MB in three runs before, and 3.1 to 12.9 MB in 13 runs after, ten of them on saturated
cores. Equal disks kept at least 8.5 MB, about as before.

**Tests.** Both cases of the script, `tests/unit/test_disk_monitor.py`, and one test each in `test_command_batcher.py` and
`test_store_admission.py`.

**Cost.** Per measurement, the log grows by at most an eighth of a majority's free space. With one full replica, runs wait below 384 MiB
on the others, not 128 MiB. A replica whose disk is far smaller than the majority's still fills it and exits.
If plans alone have filled smaller followers, their next snapshot may fit only after nearly all of those runs are cancelled and deleted.
