# N332: A returned constant was a copy if the output also had its enum member

- **Found by:** A model tester.
- **Symptom:** `{"cover": WATER, "band": WATER.band}` gave a copy of `WATER`, so `==` was false.
- **Cause:** The check for objects that a link would separate counted enum members, functions, fractions and frozen dataclasses as mutable.
- **Fix:** It uses `is_mutable`, as arguments do, and still follows what such an object holds.
- **Tests:** `constant_beside_its_immutable_attributes` in `tests/programs/shared_values.txt`.
- **Cost:** One cached test per object in that check. Not measured.
