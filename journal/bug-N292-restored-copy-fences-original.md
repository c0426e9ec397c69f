# N292: a restored copy fenced the original shard

**Found by.** A model tester, on real processes.

**Symptom.** A backup listed an address as retired, and that address later rejoined the shard. After a trial restore at other addresses, with
`force-verify`, no replica of the original could lead, also after a restart.

**Cause.** The copy sent its membership version, the Unix time, to its retired addresses. The notice did not say which members it concerned.

**Fix.** The notice lists the sender's newest member ID of each replica index. A recipient with a newer ID ignores it.

**Attempts and limits.** A rejoining replica has its new ID only from its first contact with the shard. A copy that runs before that
contact can still fence it. This was read from the code, not run.

**Tests.** `restored_copy_fences_original.py`, `tests/integration/test_operator_procedures.py`.

**Cost.** One more field in `RetirementNotice`, within protocol version 5.
