# N153: a fold of small outputs spilled

**Found by.** A model tester, on 0.4.0.

**Symptom.** A fold of 60 kB outputs wrote 5,000 spill files.

**Cause.** Outputs up to 64 KiB were neither budgeted nor announced as consumed, so they stayed until their run ended.

**Fix.** Once such outputs fill a quarter of a worker's limit, it budgets further ones like large ones, also in batches. Its heartbeat then lists
them, and the leader announces the consumption of that run's small outputs. Freeing them always would cost a message per task, and would
remove the copies that spare a recomputation its ancestors.

**Tests.** `fold_of_small_outputs_spills.py` and `test_small_outputs_count_only_beyond_their_share`.

**Cost.** Below that quarter, one addition per output. Above it, one notice per output, and loads wait for their readers.
