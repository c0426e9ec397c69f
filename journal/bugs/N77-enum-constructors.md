# N77: An enum with its own `__new__` was rebuilt wrongly

- **Found by:** a model tester.
- **Symptom:** A `(str, Enum)` member's text was `4` instead of `red`, and an auto-numbering base class failed the load.
- **Cause:** Members were created by calling the inherited constructor with `_value_`.
- **Fix:** `enum_classes.create_enum` creates each member from the data of its native base class, without the user's hooks. A mixin with
  slots or another native base keeps the earlier way. The state has the further values in `_value2member_map_`.
- **Tests:** `enum_with_own_constructor_is_rebuilt_wrongly.py`; `enums_with_constructors` in `tests/programs/value_fidelity.txt`;
  `enum_value_aliases` in `tests/programs/shared_values.txt`.
- **Cost:** None that was measured.
