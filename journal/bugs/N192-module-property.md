# N192: An assignment to a module's property was dropped

- **Found by:** A model tester.
- **Symptom:** `torch.backends.cudnn.deterministic = True` did not reach tasks.
- **Cause:** The value was read from the module's dict.
- **Fix:** A name with a data descriptor, or an owner with its own `__setattr__`, is read and assigned as an attribute.
- **Tests:** `module_property_assignment_is_dropped.py`.
- **Cost:** None known.
