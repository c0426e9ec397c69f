# N57: A closure in an argument had its own copy of the argument's objects

- **Found by:** A model reviewer.
- **Symptom:** `self.scale_value = lambda value: value * self.factor` read another `self` than the task had changed.
- **Cause:** Each function that is sent by value was stored as a separate part, with all that it reaches.
- **Fix:** Only a function without a closure, defaults and attributes is a part. As a consequence, a node in the closure of an argument is
  now replaced with its value instead of being refused.
- **Tests:** `closure_in_argument_reads_another_copy.py`; `closure_shares_the_objects_of_its_call` in `tests/programs/value_fidelity.txt`.
- **Cost:** The bytecode of a closure is stored in each distinct argument that holds it. Its large data is still stored once. Not measured.
