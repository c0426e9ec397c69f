# N75: `bind` crashed for a masked view of a global array

- **Found by:** a model tester.
- **Symptom:** NumPy's `ValueError: cannot reshape array` came from `bind`.
- **Cause:** The memory guard viewed a `MaskedArray` as bytes, which also reshapes its mask.
- **Fix:** A masked array counts as its data and its mask (see N83), so it stays a view of the global. Guards take the base class's view of
  any other subclass.
- **A regression of the first fix:** a matrix view of a global then counted as linked, and lost its guard. The case K18 showed it.
- **Tests:** `masked_view_of_global_crashes_bind.py`; `masked_views` in `tests/programs/value_fidelity.txt`.
- **Cost:** None that was measured.
