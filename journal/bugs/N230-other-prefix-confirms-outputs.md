# N230: a replica with another bucket prefix confirmed outputs

**Found by.** A model tester, on real processes.

**Symptom.** Completed runs were unreadable once its file was corrected.

**Cause.** Nothing compared the replicas' buckets.

**Fix.** A replica confirms no upload before it finds its own object of N27, if it has written one, and those of a majority. That also
covers a wrong endpoint, and an empty replica.

**Tests.** `replica_with_other_prefix_confirms_outputs.py`.

**Cost.** One LIST request per start. A majority must have reached the bucket once. If the whole prefix is lost, the replicas' claim files
must be deleted.

**A later gap.** The script failed once in a loaded CI run. The replica had stopped before its first write, then wrote its object under
the wrong prefix, and afterwards refused the right one. A claim now binds a replica only once it has seen a majority's objects there,
before which it saves no blob. `test_only_a_prefix_that_a_majority_uses_binds_a_replica` forces that order. It costs one more synced write per start.
