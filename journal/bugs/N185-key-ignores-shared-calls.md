# N185: an idempotency key did not tell equal calls apart

**Found by.** A model tester, on 0.4.0.

**Symptom.** `[f(a, a), b]` and `[f(a, b), b]` counted as one graph if `a` and `b` were equal calls of a random function.

**Cause.** Besides the Merkle hash, only the number of calls counted.

**Fix.** The fingerprint also has the sequence of uses, with calls numbered by their first use.

**Tests.** `test_fingerprints_are_equal_only_for_equal_graphs`.

**Cost.** One more pass over the edges, for keyed runs only.
