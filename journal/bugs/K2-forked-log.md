# K2: a forked log went undetected

**Found by.** It was known before 0.5.0. A model reproduced it in the simulator.

**Symptom.** A member that had served with retired machines, or missed a `force-verify`, returned with other committed entries.

**Cause.** Entries were compared by index and term, which forks can share, and compacted ones were not compared.

**Fix.** Each entry, snapshot and request carries the nonce of the entry's leader. If a leader contradicts a committed entry, the replica
records the fork durably, and neither votes, acknowledges nor leads until it is emptied or forced. `force-verify` raises the term to the
Unix time, so a log of the abandoned history wins no election.

**Attempts and limits.** The replica does not erase itself, because its log may be the only copy of confirmed runs. A fork is not reported
if a newer snapshot replaces it first.

**Tests.** `tests/simulation/test_forked_logs.py`.

**Cost.** 9 bytes per entry and request, and a few comparisons per request. Not measured.
