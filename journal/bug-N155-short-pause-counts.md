# N155: a pause of 0.8 s counted toward `timeout`

**Found by.** A model tester, on 0.4.0.

**Symptom.** A task of 0.5 s with `timeout=1` failed after its machine was paused for 0.8 s.

**Cause.** The timer saw only a pause that made one of its 1 s steps end 0.25 s late.

**Fix.** Steps last 0.1 s, and one that ends 0.1 s late is not counted. The others count their measured time, so that small delays
do not add up.

**Tests.** `short_pause_counts_toward_timeout.py`.

**Cost.** Ten timer callbacks per second for each running task that has a timeout, instead of one. Not measured.

**Remaining.** A pause of up to 0.2 s can count, and so can up to 1 s of a pause that directly follows another.
