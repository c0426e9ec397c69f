# N141: a killed spawner's package data was removed under its executors

**Found by.** A model tester, on 0.4.0.

**Symptom.** Tasks failed with `FileNotFoundError` in all attempts.

**Cause.** The copy belongs to the client's spawner, and was removed when that process was reaped. Its executors outlive it.

**Fix.** The copy of a spawner that a signal has killed stays.

**Tests.** `killed_spawner_removes_package_data.py`.

**Cost.** That copy takes space until the launcher stops.
