# N44: an interrupted first `caravel up` blocked its directory

**Found by.** A model tester, on real processes.

**Symptom.** Every later `up` refused replica data without a cluster file.

**Cause.** The replica directories are created first.

**Fix.** They are marked until the cluster file is saved. A marked directory in which no replica has run is created again, also by `shard
init`. `caravel init` takes the directory's lock.

**Tests.** `test_interrupted_creation_of_a_cluster_can_be_repeated` in `tests/integration/test_operator_procedures.py`.

**Cost.** None.
