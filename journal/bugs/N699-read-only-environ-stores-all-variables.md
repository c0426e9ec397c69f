# N699: A mapping proxy of `os.environ` stored every variable

- **Found by:** A model tester.
- **Symptom:** An argument with `MappingProxyType(os.environ)` put a password that the program never named on the replicas' disks.
- **Cause:** A proxy of anything but a plain dict was sent as a copy of its items.
- **Fix:** A proxy stays attached to `os.environ`, which is sent as a reference. So does one that reaches it through other proxies or a `ChainMap`.
- **Tests:** `tests/regressions/serialization/read_only_environ_stores_all_variables.py`, and `test_environ_proxies.py` in `tests/unit`.
- **Cost:** Through such a proxy, a task sees only the variables that are sent, as through `os.environ`.
- **Narrowed by N725:** This holds only in the client. A proxy that a task returns or binds is a copy of its variables, as on 0.4.0.
