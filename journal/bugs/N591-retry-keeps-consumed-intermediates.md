# N591: a retry kept consumed intermediates, and its outputs never fitted the store

**Found by.** A model tester, on real processes.

**Cause.** Since the fix of N508, a retry marked each stored output that it took over as a needed checkpoint, so N505 was back.

**Fix.** It copies the failed run's mark.

**Test.** `retry_keeps_consumed_intermediates.py`.

**Cost.** None.
