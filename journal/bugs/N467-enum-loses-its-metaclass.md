# N467: A script's enum lost its own metaclass

**Found by.** A model tester. 0.4.0 has it too.

**Symptom.** A task iterated over a member that the metaclass's `__iter__` hides, without an error.

**Cause.** `create_enum` took the metaclass from the last base class.

**Fix.** The pickle has the metaclass if it differs from that of the last base. The load creates and fills the class through the library's
metaclass, so the user's `__new__` and `__setattr__` do not run again. Members are read from `_member_map_`, and not through the user's `__getitem__`.

**Tests.** `tests/regressions/serialization/enum_loses_its_metaclass.py`, and `enums_with_metaclasses` in `tests/programs/value_fidelity.txt`.

**Cost.** An output with such an enum has new bytes, and `create_enum` has a new last parameter with a default. The time was not measured.
