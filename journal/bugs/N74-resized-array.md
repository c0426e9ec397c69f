# N74: `bind` crashed after `resize(refcheck=False)`

- **Found by:** A model tester.
- **Symptom:** The client got SIGSEGV.
- **Cause:** The monitor read its views of the array's edges after the memory was freed, and every fingerprint was computed although the
  shape differed.
- **Fix:** The address is part of an array's layout, a comparison stops at the first difference, and a monitor checks its address before any
  read.
- **Tests:** `bind_crashes_after_an_array_is_resized.py`.
- **Cost:** One or two reads of `ctypes.data` per array and check. Not measured.
