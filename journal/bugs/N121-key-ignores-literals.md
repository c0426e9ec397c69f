# N121: an idempotency key ignored some literals

**Found by.** A model tester, on 0.4.0.

**Symptom.** Another dict view, dict order, instance of a class named `*Lock` or cached closure returned the first run's result.

**Cause.** The fingerprint used each object's own `__reduce_ex__`, took a failure as `None`, sorted dict items, and matched locks
by class name.

**Fix.** It reduces objects as the pickler that sends them does, keeps dict order, and exempts only the locks of Dask and xarray.
A value that it cannot reduce raises `GraphError`. The new fingerprint has a prefix. If the stored one lacks it, the client
computes the former fingerprint and compares that, so keys of 0.3.0 and 0.4.0 still recognize their repeats, with their former
blind spots.

**Tests.** `idempotency_key_ignores_literal.py`, `test_fingerprints_are_equal_only_for_equal_graphs`, and
`test_fingerprint_of_0_4_0_matches_only_its_graph`, whose digest 0.4.0 computed.

**Cost.** A program that builds a dict in hash order, from a set of strings, is no longer a repeat in another process. Its tasks
see that order too.
