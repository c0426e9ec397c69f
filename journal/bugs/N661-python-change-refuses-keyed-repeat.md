# N661: A keyed repeat was refused under another Python version (partly fixed)

- **Found by:** A model tester.
- **Symptom:** After the documented change of the Python version, the same program got `IdempotencyKeyError`, which advised another key.
- **Cause:** The fingerprint had a path's module and reduction, and a lambda's bytecode. Each differs between minor versions.
- **Fix:** A path counts by its type's name and its text. Dates, decimals, enums, dataclasses, named tuples and the standard containers were
  already equal on 3.11 and 3.14. The error now names the case of a lambda, and its remedy.
- **Tests:** `tests/unit/test_fingerprint_versions.py`, and `tests/regressions/serialization/python_change_refuses_keyed_repeat.py`, which needs `CARAVEL_OTHER_PYTHON`.
- **Cost:** None. A key that an earlier release stored for a path is still compared in that release's form, so only under the same Python version.

## Given up

A lambda. Its bytecode is all that tells it from another one, and no Python compiles for another version. Omitting the bytecode gives
`lambda x: x + 1` and `lambda x: x - 1` one fingerprint, since their names and constants are equal, so a key would return another graph's run.
Comparing source text, where there is any, was not tried. The case `--lambda` is the expected failure.
