# N975: runs stay unfinished beside a machine with a partly failed network

- **Found by:** a model, in the one measurement of [the brief's full load](../targets-on-machines.md#the-brief-itself).
- **Symptom:** 38 of 1,224 runs were unfinished 45 s after the last arrival, with few tasks left, while the links were nearly idle. The oldest was 105 s old. One of 402 tasks had finished no task for 69 s.
- **Cause:** Unconfirmed. One machine could not reach some peers, and its workers were not suspected. A task that is fetching on such a worker does not move, unless it also waits for a slot.
- **Fix:** Record the owner and state of each unfinished task in the benchmark, and repeat this with heavy packet loss on one worker's link.
