# N504: with many workers, an output of an unverified type was not stored on an empty store

- **Found by:** a model tester. It is a gap of the fixes of N133 and [N253](N253-intermediates-fill-store.md); 0.4.0 stores no such output.
- **Symptom:** With 32 workers and empty disks of 8 GiB, an output of 40 MB stayed on its worker. A crash then failed a deterministic run.
- **Cause:** Each worker could upload only an equal share of the spare space, however idle the others were.
- **Fix:** An output beyond the share waits for one heartbeat, which requests its size. The leader grants up to a quarter of the spare space per 30 s.
  Its replies say how much of that is left, so a full store gets no requests.
- **Rejected:** Dividing by the busy workers. An idle worker's allowance can be 9 s old, so a burst of tasks could fill the store.
- **Tests:** `large_pool_skips_storing_unverified_output.py`, `tests/unit/test_upload_allowances.py`.
- **Cost:** One round trip before such an upload. A heartbeat and its reply have one more field each.
