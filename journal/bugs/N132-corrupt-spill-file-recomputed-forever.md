# N132: a holder with a corrupt spill file made its output recompute without end

**Found by.** A model tester, on 0.4.0.

**Symptom.** The restore ran on the holder, which kept its corrupt copy, 233 times in 40 s.

**Cause.** The object store keeps the existing object of an equal key, and a reader's mismatch never removed it.

**Fix.** The second restore is durable ([N120](N120-partition-recomputes-forever.md)). Its upload verifies the spill file and
discards it, so the task runs once more and readers get the stored copy.

**Tests.** `corrupt_spill_file_recomputed_forever.py`.

**Cost.** Up to three recomputations and one upload.
