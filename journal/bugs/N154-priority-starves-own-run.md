# N154: higher priorities starved a user's own run

**Found by.** A model tester, on 0.4.0.

**Symptom.** A run made no progress while its user kept submitting runs of a higher priority.

**Cause.** Among one user's runs, priority is compared before urgency, and only urgency aged.

**Fix.** The leader sums the pool time of the user's finished runs, from all shards. A run is ordered with priority 100 once that sum has grown
by 30 s, and by ten times both its own ideal duration and the backlog that it met. Its age alone would not do: after an hour without workers,
or behind one long urgent run, every waiting run would lose its priority.

**Tests.** `priority_starves_own_run.py`, `test_stream_of_higher_priority_does_not_starve_a_run` and `test_long_backlog_keeps_its_priorities`.

**Cost.** Such a run delays the later runs of higher priority by its own duration. A new leader restarts the sum. Backlog reports have a new column.
