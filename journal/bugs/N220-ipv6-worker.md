# N220: a worker did not start on an IPv6 host

**Found by.** A model tester, on real processes.

**Symptom.** Its listening address was invalid.

**Cause.** It was joined without brackets.

**Fix.** It uses `join_address`.

**Tests.** `test_workers_exchange_outputs_over_ipv6` in `tests/integration/test_operator_procedures.py`.

**Cost.** None.
