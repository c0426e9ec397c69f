# N264: A `WeakSet` kept items that the task had removed

- **Found by:** A model tester, in the fixes of this release.
- **Symptom:** Its length stayed 2 after the last strong reference to an item was gone.
- **Cause:** The fix of N80 retained every item.
- **Fix:** After an argument or an output has loaded, its weak containers release each item that has another reference. An item that only a
  cycle holds is released too, as in 0.4.0.
- **Tests:** `weak_set_keeps_removed_items.py`.
- **Cost:** One context variable assignment per load of a pickle. Not measured.
