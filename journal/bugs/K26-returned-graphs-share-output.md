# K26: equal calls in different returned graphs took the same output

**Found by.** It was known before 0.5.0, and a model tester reproduced it.

**Symptom.** `[draw(3), draw(4), draw(5)]` after `[draw(3), draw(2)]` had 9 distinct values of 12.

**Cause.** `draw(3)` took its whole result, and the tasks of its old graph were offered to the other graphs too.

**Fix.** The tasks of a graph whose result is reused are left out of the table, so each output is taken once.

**Tests.** The case K26 of `earlier_run_replaces_new_computation.py`.

**Cost.** A deterministic call that equals one inside a reused graph executes again.
