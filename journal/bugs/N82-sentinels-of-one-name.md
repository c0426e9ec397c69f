# N82: Distinct `object()` keys became one object

- **Found by:** A model reviewer.
- **Symptom:** Keys that one loop variable had named collapsed, in arguments and across outputs.
- **Cause:** A sentinel was identified by the name of a global alone.
- **Fix:** Its key also counts the objects that have had that name in the client.
- **Tests:** `distinct_sentinels_become_one_object.py`; `sentinels_of_one_name` in `tests/programs/value_fidelity.txt`.
- **Cost:** A client keeps each named sentinel. After a notebook has assigned a sentinel again, `reuse=` counts that as a changed global.
