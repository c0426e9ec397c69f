# N11: deleting every run freed nothing

**Found by.** A model tester, on 0.4.0.

**Symptom.** `submit` stayed refused with no run left.

**Cause.** The file shrinks only at a checkpoint, and nothing requested one.

**Fix.** `shrink_file` ends with a truncating checkpoint. It runs after each write with tombstones and at each start, and is
repeated while a read blocks it.

**Tests.** `deleted_history_space_stays_allocated.py`, and `test_deletion_frees_disk_space`.

**Cost.** See N9.
