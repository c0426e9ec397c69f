# N96: A `datetime` with the user's `tzinfo` failed its run

- **Found by:** a model tester.
- **Symptom:** The task failed with `class ... is not defined`.
- **Cause:** `bind` took every `datetime` for a value without code.
- **Fix:** That shortcut applies only to a naive or UTC one.
- **Tests:** `datetime_with_own_time_zone_class_fails.py`.
- **Cost:** Any other `datetime` is pickled at `bind`. Not measured.
