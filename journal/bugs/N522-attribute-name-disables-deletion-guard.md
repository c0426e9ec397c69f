# N522: an attribute named `copy_path` disabled the deletion guard

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A copy's `__del__` that only deletes removed the client's file.

**Cause.** Writers' names were searched among all names of the code, and those include attributes.

**Fix.** Only called methods, and callable globals and attributes of modules, are examined.

**Tests.** `tests/regressions/serialization/attribute_name_disables_deletion_guard.py`.

**Cost.** The finalizer is disassembled at each deletion that it attempts. Not measured.
