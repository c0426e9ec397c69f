# N695: an item that is taken twice by a tuple makes its generator shared

- **Found by:** a model tester. It is a regression of the fix of N612; 0.4.0 is right.
- **Symptom:** `plans[key]["generator"]` beside `plans[key]["name"]` raised `SharedGeneratorError` with a tuple, date, enum or NumPy string as `key`.
- **Cause:** Only strings and integers had one node for each item, so two tasks took the item.
- **Fix:** So do other scalar keys and flat tuples of them, if their types, values and encodings are equal. Slices and nested tuples keep their own
  nodes, since a direct call may give each a copy. Keys of 0.4.0 are still recognized, since their comparison allows for such repeats.
- **Cost:** Not measured; `node[key]` builds one more tuple.
- **Tests:** `tests/regressions/serialization/repeated_tuple_key_makes_generator_shared.py`.
