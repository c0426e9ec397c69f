# K39: A row under a NaN key failed its task

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** The load raised `KeyError: nan`.
- **Cause:** The link to a shared row was a path of keys.
- **Fix:** Paths have only integer and string keys. Without one, the collection is pickled with the rest of its call.
- **Tests:** The case K39 of `shared_data_becomes_separate_copies.py`; `objects_inside_parts` in `tests/programs/value_fidelity.txt`.
- **Cost:** As for K12.
