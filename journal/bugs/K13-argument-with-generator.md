# K13: An argument with a random generator lost its links to globals

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** An append to the argument's list did not reach the global.
- **Cause:** The whole argument was excluded from linking.
- **Fix:** Only the objects that reach a generator are excluded.
- **Tests:** The case K13 of `shared_data_becomes_separate_copies.py`; `objects_inside_parts` in `tests/programs/value_fidelity.txt`.
- **Cost:** One traversal per shared object of such an argument. Not measured.
