# N284: `submit` refuses partial writes to two different delayed Zarr targets

**Found by.** A model tester. A model wrote the fix.

**Symptom.** The run fails as an overlap, although the arrays differ. 0.4.0 wrote both.

**Cause.** A regression of N105: a worker cannot tell whether another computed target is the same array.

**Fix.** None. The refusal stays, because the lost writes of N105 were worse. `compute` gives the right result. A task that
compares all computed targets before any write could fix it, and was not tried.

**Tests.** `tests/regressions/connectors/distinct_delayed_targets_are_refused.py`, an expected failure.
