# N267: Returning one of many linked constants took minutes

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** One of 1,000 global objects that refer to a common list took over 60 s.
- **Cause:** Each constant's digest walked the references of all that it reaches, and hashed shared data again.
- **Fix:** An output has a budget for that work, counted in references and bytes, so that it is deterministic. Beyond it the whole output
  is a copy.
- **Tests:** `linked_constants_take_cubic_time.py`.
- **Cost:** Densely linked constants, from a few dozen on, are copies as in 0.4.0.
