# N275: a record that its generator completed after the yield arrived incomplete

**Found by.** A model tester. A model wrote the fix.

**Symptom.** Day counts of 3, 2, 1 were 0, 0, 0.

**Cause.** A regression of N110's first fix, which restored every changed item to its state at the yield.

**Fix.** A copy is used only if the same memory is yielded again, or if a container has been emptied.

**Tests.** `tests/regressions/dask_adapter/generator_item_loses_later_updates.py`.

**Cost.** None.

**What remains.** An object that is yielded repeatedly and changes arrives in its state at each yield, although a reader that
first builds a list would see only the last state.

## Since 0.6.0

Such a generator is [refused](../refusing-heuristics.md#items-of-dask-generators).
