# N441: A configured logger lost its handler

- **Found by:** A model tester.
- **Symptom:** Only an executor's first task wrote its records. 0.4.0 wrote all.
- **Cause:** N69's fix removed a task's handlers, but the guard that prevented a second `addHandler` survived in the logger, a cached object
  or a setup value.
- **Fix:** That part of N69's fix is undone, also for `ABC.register`, so N69 is open again.
- **Tests:** `configured_logger_loses_its_handler.py`.
- **Cost:** A task's handlers and registrations reach later tasks, as in 0.4.0.
