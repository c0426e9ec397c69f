# N726: two uses of one item are one object, although `__getitem__` creates two

- **Found by:** a model tester. It is a regression of the fix of N695. 0.4.0 has it only for strings and integers.
- **Symptom:** `f(frame["rain", "mean"], frame["rain", "mean"])` sees its change of one argument in the other. A generator that `__getitem__` creates counts as shared.
- **Cause:** Equal keys have one node.
- **Test:** `tests/regressions/serialization/repeated_tuple_key_shares_copies.py`, an expected failure.

## Given up

The version with one node for each use refused an ordinary program (N695), and the one before it let tasks draw equal numbers without an error (N612).
Both are worse. The client cannot know the class of an output that does not exist yet.
