# N46: Equal global arrays became one array

- **Found by:** Three model testers, separately.
- **Symptom:** Two distinct arrays above 256 KiB with equal bytes in a function's state were one memory in the task. A mean of 20 was 1,
  also in `run_sequential`.
- **Cause:** Equal buffers are stored as one literal. The load mapped each literal once, and gave every buffer a slice of that mapping.
- **Fix:** `PrivateFunction._load_buffers` maps a literal again for each range that is in use. That also covers equal large collections,
  setup functions, replay, and a pack of small arrays that equals a large one. The stored form is unchanged, so unfinished runs get the fix.
- **Tests:** `equal_global_arrays_share_memory.py`; `equal_arrays_stay_separate` in `tests/programs/value_fidelity.txt`.
- **Cost:** One copy-on-write mapping, with its file descriptor, per repeated buffer. Not measured.
