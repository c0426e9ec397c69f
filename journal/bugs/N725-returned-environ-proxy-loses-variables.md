# N725: a returned proxy of `os.environ` lost the task's variables

- **Found by:** a model tester. It is a regression of the fix of N699; 0.4.0 is right.
- **Symptom:** A task set a variable and returned a proxy of a `ChainMap` over `os.environ`. Its readers got the default.
- **Cause:** The proxy was sent as a reference, so it showed each reader's own variables.
- **Fix:** Inside a task, such a proxy is a copy again.
- **Cost:** As on 0.4.0, such an output has all variables of its task, like `dict(os.environ)`.
- **Test:** `tests/regressions/serialization/returned_environ_proxy_loses_variables.py`.
