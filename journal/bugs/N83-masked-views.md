# N83: A masked array and its view got separate masks

- **Found by:** A model reviewer.
- **Symptom:** Masking a view in an argument did not mask its base in the same argument.
- **Cause:** The argument pickler stored each masked array as one part, and compared only the data's addresses.
- **Fix:** `list_plain_arrays` gives the alias table the data and the mask. A masked array with an alias is pickled from those two.
  Overlapping masked tiles, which were read-only, now stay views too.
- **Tests:** `masked_view_in_argument_becomes_copy.py`; `masked_views` in `tests/programs/value_fidelity.txt`.
- **Cost:** Two temporary views per masked array, in arguments with several arrays. Not measured.
