# N501: a stall of the spill disk failed its run

- **Found by:** a model tester. The fix of [N131](N131-hung-worker-disk-blocks-run.md) caused it; 0.4.0 waits and completes the run.
- **Symptom:** A disk that was frozen for 35 s failed the run with `StorageFullError`, if every worker used it.
- **Cause:** While the disk hung, each operation failed at once. A repeat on the same worker counted as a crash, so four attempts were spent within a second.
- **Fix:** A worker without peers lets its operations wait, until a peer connects. With peers it reports `DiskHung`. A repeat of that fault spends no attempt, and the next
  one is 10 s later. So a hung disk stalls a run and never fails it.
- **Tests:** `spill_disk_stall_fails_run.py`, and `test_operations_wait_for_a_hung_disk_until_they_can_fail`.
- **Cost:** While the disks of all of several workers hang, a task that needs one executes again every 10 s. Its run continues up to 10 s after they return.
