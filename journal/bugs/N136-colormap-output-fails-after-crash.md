# N136: a colormap failed its run after a worker crash

**Found by.** A model tester, on 0.4.0.

**Symptom.** A task read the output, its worker was killed, and the run failed with `DigestMismatch` although the function is
deterministic.

**Cause.** Its pickle has state that earlier tasks had filled.

**Fix.** The output is stored durably, as in [N133](N133-nullable-dataframe-fails-after-crash.md).

**Tests.** `colormap_output_fails_after_crash.py`, and `test_output_stability.py`.

**Cost.** One upload per such output.
