# N449: A setup function's class failed `isinstance` for its own base

- **Found by:** A model tester.
- **Symptom:** With an instance among the arguments, a method's `isinstance(other, Layer)` was false. 0.4.0 was right.
- **Cause:** As for N446: the client's methods replaced the executor's, and their closures held copies of the local classes.
- **Fix:** That of N446.
- **Tests:** `instance_of_setup_class_loses_its_base.py`.
- **Cost:** See N446.
