# K14: An array and its buffer in one output became copies

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** A write to one did not reach the other, for a `bytearray`, an Arrow array and two frames.
- **Cause:** The alias table knew only NumPy arrays.
- **Fix:** `buffer_views.py` loads an array as a view of its buffer, and an Arrow buffer as a view of its array. For frames see K10.
- **Tests:** The case K14 of `shared_data_becomes_separate_copies.py`; `arrays_on_buffers` in `tests/programs/value_fidelity.txt`.
- **Cost:** Such an output is pickled twice.
