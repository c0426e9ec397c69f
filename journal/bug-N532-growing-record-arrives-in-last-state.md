# N532: a generator's growing record arrives in its last state after 1,000 yields

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** Later items of the only record that a Dask generator yields had its final contents.

**Cause.** `_record_attribute` stops copying after 1,000 growths, which bounds the memory (N404).

**Still open.** No fix was built, for lack of time. 0.4.0 has the last state from the first yield on.

**Tests.** `tests/regressions/state/growing_record_arrives_in_last_state.py`, an expected failure.
