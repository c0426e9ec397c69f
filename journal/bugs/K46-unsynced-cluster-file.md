# K46: a power loss destroyed a copied cluster file

**Found by.** It was known before 0.5.0.

**Symptom.** No replica started.

**Cause.** `cp` and `scp` do not sync.

**Fix.** `caravel store` and `worker` sync the cluster file, the certificate and their directory at their start.

**Attempts and limits.** A file that is replaced while the node runs still needs `sync`.

**Tests.** `test_node_syncs_its_cluster_file` in `tests/integration/test_operator_procedures.py`.

**Cost.** A few syncs per start.
