# N40: `result --json` printed times as integers

**Found by.** A model tester, on real processes.

**Symptom.** A record array gave nanoseconds, keys were not ISO 8601, and an attrs instance gave a bare `NaN`.

**Cause.** Conversion compared the dtype's name, and skipped keys and attrs fields.

**Fix.** Fields, keys and every unit are converted. A time that Python cannot hold is refused, and JSON is written with `allow_nan=False`.

**Tests.** `result_json_misconverts_times_and_nan.py`, `tests/unit/test_formatting.py`.

**Cost.** Record arrays with times are converted row by row. Not measured.
