# N502: hung removals hid a hung spill disk

- **Found by:** a model tester. 0.4.0 has it too. It is a form of [N131](N131-hung-worker-disk-blocks-run.md).
- **Symptom:** A worker kept its tasks forever beside an idle, healthy one, if a run with four spill files had ended after the disk hung.
- **Cause:** Removals had no timeout, and occupied all disk threads. The timeout of a queued operation does not count down.
- **Fix:** A removal has the same timeout as other operations, and marks the disk as hung. It is never cancelled, so the files go once the disk returns.
- **Tests:** `hung_removals_hide_hung_spill_disk.py`, and `test_hung_removals_fail_queued_operations_and_all_run_afterwards`.
- **Cost:** One callback in the event loop per removed spill file. Not measured.
