# N37: a copy overwrote the original's cluster file

**Found by.** A model tester, on real processes.

**Symptom.** The original no longer started.

**Cause.** The separation saved through a symbolic link.

**Fix.** It replaces the link. A copy whose replica files are links to the original's, hard or symbolic, is refused.

**Tests.** `copy_rewrites_linked_cluster_file.py`, `test_copy_with_hard_links_to_the_original_is_refused` in
`tests/integration/test_operator_procedures.py`.

**Cost.** None.
