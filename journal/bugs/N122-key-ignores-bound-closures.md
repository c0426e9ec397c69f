# N122: an idempotency key compared closures as they were at `submit`

**Found by.** A model tester, on 0.4.0.

**Symptom.** Two sweeps over a closure variable that ended with the same value counted as one graph.

**Cause.** The fingerprint read the live function, not the copy of each `bind`.

**Fix.** For a function with a closure, defaults, a partial or a bound object, `captured_literals.py` hashes the instructions of
the captured pickle, without globals and the bodies of named functions.

**Other options.** Loading the pickle would assign the client's globals and reopen its resources. Hashing at `bind` would slow
every program, also without a key.

**Tests.** `idempotency_key_ignores_bound_closure_values.py`, `test_fingerprint_has_the_literals_of_the_bind`, and the program of
`test_same_program_matches_in_another_process_and_directory`.

**Cost.** One parse of each distinct function pickle, for keyed runs only. Not measured.
