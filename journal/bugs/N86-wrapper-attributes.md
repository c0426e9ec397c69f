# N86: A cached or `singledispatch` function lost its attributes

- **Found by:** A model reviewer.
- **Symptom:** `read_band.scale` was missing in the task.
- **Cause:** The reducers applied the decorator again, and sent no `__dict__`.
- **Fix:** They send each attribute that the decorator would not assign again.
- **Tests:** `cached_function_loses_attributes.py`; `attributes_of_wrappers` in `tests/programs/value_fidelity.txt`.
- **Cost:** None that was measured.
