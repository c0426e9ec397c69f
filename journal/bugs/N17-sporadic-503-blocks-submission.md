# N17: 1% of 503 replies kept a run with many literals from being saved

**Found by.** A model tester, on 0.4.0.

**Symptom.** The submission failed after 120 s and 8,000 PUT requests.

**Cause.** One failed request restarted the whole upload.

**Fix.** A replica repeats a failed PUT three times, and a client repeats each part on its own.

**Tests.** `sporadic_slow_down_blocks_submission.py`, and `test_sporadic_errors_repeat_only_their_own_requests`.

**Cost.** An outage is reported to a client about a second later.
