# K77: a stream of small runs delays another user's run (open)

**Found by.** A model reviewer of the docs' claims, before 0.5.0.

**Symptom.** In `experiments/caveat-review/measure_fairness.py`, a run of 4.2 s takes 6.6 to 6.9 s beside a stream of small runs, and 5.8 to 6.4 s
beside one run with the same work. Both are below the 7.9 s that the other user's work takes.

**Cause.** The first runs of a stream look like any user's small runs, which go first by design. They count against their user only once they
exceed [one second of the pool](../fairness-and-rules.md#recent-usage).

## Given up

**Attempt.** A build gave the user's finished runs four times their weight. The run still took 6.7 to 7.0 s, and factors of 16 and 64 gained
nothing more in the simulator. A small run of a user who had just finished four others then took 5.2 s instead of 0.4 s there, beside an 8 s run.
That breaks the bound of twice its idle time, which matters more than this delay.

`test_short_stream_delays_a_run_by_at_most_half` is an expected failure.
