# N292: a restored copy fenced the original shard

**Found by.** A model tester, on real processes.

**Symptom.** A backup listed an address as retired, and that address later rejoined the shard. After a trial restore at other addresses, with
`force-verify`, no replica of the original could lead, also after a restart.

**Cause.** The copy sent its current membership version, the Unix time, to its retired addresses.

**Fix.** The membership records the version that retired each address, and a notice carries that version. It precedes the backup, so the
original has committed it too. It still fences every membership that had the address.

**Attempts and limits.** The first fix listed the sender's newest member IDs, and a recipient with a newer ID ignored the notice. But a
rejoining replica has its ID only from its first contact with the shard, and a copy that ran before that still fenced it. That field is gone.

**Tests.** `restored_copy_fences_original.py`, with the copy before and after that contact, and `tests/unit/test_raft_membership.py`.

**Cost.** One integer per retired address in a membership entry.
