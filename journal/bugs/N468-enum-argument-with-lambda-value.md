# N468: An enum member whose value is a lambda failed as an argument

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** The task failed when it loaded its arguments.

**Cause.** Pickle looks a member up by its value, and a copy of a lambda, a NaN or an array does not equal the original.

**Fix.** Such a member is pickled by its name, as is one whose metaclass has its own `__call__` (`needs_lookup_by_name`). Other members keep their bytes.

**Tests.** `tests/regressions/serialization/enum_argument_with_lambda_value.py`, and `enum_values_that_differ_from_their_copies` in `tests/programs/value_fidelity.txt`.

**Cost.** One traversal of a member's value for each pickle that has it; not measured. An output with such a member has new bytes.
