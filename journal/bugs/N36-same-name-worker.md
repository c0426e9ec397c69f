# N36: a second worker deleted the first one's spill files

**Found by.** A model tester, on real processes.

**Symptom.** A run failed with `DigestMismatch` without any fault.

**Cause.** Workers of one name shared a directory without a lock.

**Fix.** The launcher locks the directory from before the fork until after its cleanup, and refuses a second worker.

**Tests.** `same_name_worker_deletes_spill_files.py`.

**Cost.** One descriptor per worker. The refusal takes 3 s.
