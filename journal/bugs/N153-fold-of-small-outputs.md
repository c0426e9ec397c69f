# N153: a fold of small outputs spilled

**Found by.** A model tester, on 0.4.0.

**Symptom.** A fold of 60 kB outputs wrote 5,000 spill files.

**Cause.** Outputs up to 64 KiB were neither budgeted nor announced as consumed, so they stayed until their run ended.

**Fix.** Once such outputs fill a quarter of a worker's limit, it tracks further ones, also in batches. Its heartbeat then lists
them, and the leader announces the consumption of that run's small outputs. Freeing them always would cost a message per task, and would
remove the copies that spare a recomputation its ancestors.

**Tests.** `fold_of_small_outputs_spills.py` and `test_small_outputs_count_only_beyond_their_share`.

**Cost.** Below that quarter, one addition per output. Above it, one notice per output.

## Given up

The first fix also made such loads wait for memory, and nothing spilled. But three ordinary runs then executed one task per heartbeat, and took five to ten
times as long (N482, N483, N484). That is worse than a spill, so that part is undone. The fold now writes 160 to 200 spill files instead of 5,000, and its script is an
expected failure again.
