# N444: A cached function's changes to the context are lost

- **Found by:** A model tester.
- **Symptom:** Later tasks lack the logger level, variable or `rcParams` entry that a cached function has set. 0.4.0 has this bug too.
- **Cause:** The context is restored before each task, and a cache hit does not repeat the change.
- **Fix:** None; this is open, and there was no time for an attempt. Repeating such a function would also repeat each loader that sets a
  variable or imports a package that does, which is the regression N440. A setup function is the remedy.
- **Tests:** `cached_function_loses_its_context_changes.py`, an expected failure.
