# N593: a stall of the spill disk discarded an intact spill file

**Found by.** A model tester, on real processes. It came with the fix of [N131](N131-hung-worker-disk-blocks-run.md).

**Symptom.** A nondeterministic output was recomputed, and failed its run with `DigestMismatch`.

**Cause.** A check that timed out counted as a corrupt file.

**Fix.** The task reports `DiskHung`, and the file stays. Only an uncommitted output is still discarded.

**Limit.** If another worker takes the task meanwhile, it cannot fetch that input, which is then recomputed.

**Test.** `disk_stall_discards_intact_spill_file.py`.

**Cost.** The task continues up to 10 s after the disk has returned.
