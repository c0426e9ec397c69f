# K10: Two dataframes on one array became copies (partly fixed)

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** A write to one of two frames built with `copy=False` did not reach the other.
- **Cause:** Every pandas array counted as protected by copy-on-write.
- **Fix:** A block without references is an ordinary array: a view within one output or the globals, and read-only across arguments.
  **Still open:** pandas 2 without copy-on-write, and other libraries' objects. Pillow has no public way to tell whose memory an image uses.
- **Tests:** The case K10 of `shared_data_becomes_separate_copies.py`. `K10_other_objects` is an expected failure.
- **Cost:** A call with several frames compares their blocks at each `bind`. Not measured.
