# N155: a short pause counted toward `timeout`

**Found by.** A model tester, on 0.4.0.

**Symptom.** A task of 0.5 s with `timeout=1` failed after its machine was paused for 0.8 s.

**Cause.** The timer saw only a pause that made one of its 1 s steps end 0.25 s late.

**Fix.** Steps last 0.05 s. Of one that ends 0.05 s late, only the event loop's CPU time counts, and at least 0.01 s, so that a timeout also
fires on a loop that is always late. A shorter pause can fall inside a step, so the timeout has a margin of 0.1 s.

**Failed attempt.** A first fix repeated a late step once. A pause of 0.2 s still counted, and so did 1 s of a pause that followed another.

**Tests.** `short_pause_counts_toward_timeout.py`, which has one attempt with 30 pauses, and `test_task_timer.py`.

**Cost.** A timeout fires 0.1 s later. Twenty timer callbacks per second for each running task that has a timeout, instead of one. Not measured.
Repeated pauses below 0.1 s can exceed the margin: a process cannot tell them from waiting for a CPU.
