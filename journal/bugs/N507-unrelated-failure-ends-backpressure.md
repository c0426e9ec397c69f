# N507: with `finish_branches`, one failure ended the backpressure of the other branches

- **Found by:** a model tester. The first fix of N482 caused it; 0.4.0 completes the branch.
- **Symptom:** An independent fold of 1.2 GB spilled all its loads, and failed with `StorageFullError` on a disk of 256 MiB.
- **Cause:** After any failure, the run's required size was the sum of all its outputs.
- **Fix:** That is undone. The window of N483 covers N482.
- **Test:** `unrelated_failure_ends_backpressure.py`.
- **Cost:** The folds of N482 take 12 s instead of 8 to 11 s.
