# N85: A dtype with a base type and fields lost both fields and bytes

- **Found by:** A model reviewer.
- **Symptom:** `0xFF030201` of a `("<u4", fields)` array arrived as `0x00030201`, without fields.
- **Cause:** The dtype was stored as its `str`, and bytes outside the fields were cleared as padding.
- **Fix:** Only a dtype without fields has a code, and only a structure of kind `V` has padding. The mask's cache is gone, since such a
  dtype equals its base type.
- **Tests:** `union_dtype_loses_fields_and_bytes.py`; `test_dtype_with_a_base_type_keeps_its_fields_and_bytes`.
- **Cost:** The padding mask is built for each structured array. Not measured.
