# N532: a generator's growing record arrives in its last state after 1,000 yields

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** Later items of the only record that a Dask generator yields had its final contents.

**Cause.** `_record_attribute` stops copying after 1,000 growths, which bounds the memory (N404).

**Tests.** `tests/regressions/dask_adapter/growing_record_arrives_in_last_state.py`, an expected failure.

## Given up

Two attempts were built, and measured with one record whose list grows at each of 8,000 yields.

- Without the bound, the script passes. But that generator took 29 s of CPU time and 690 MB instead of 0.7 s and 36 MB, and its output
  had 94 MB instead of 1.4 MB. The copies are quadratic, which is N404 again.
- An error at the bound refuses that generator, although a reader that counts the items or keeps the last one is right today.

The producer cannot know which reader follows. Sending only the appended members was not built: each yield would still have to compare
all earlier ones. 0.4.0 has the last state from the first yield on.

## Since 0.6.0

The generator is [refused](../refusing-heuristics.md#items-of-dask-generators) at the bound.
