# N149: with `reuse=`, a shared ancestor executed once per reader

**Found by.** A model tester, on 0.4.0.

**Symptom.** Eight edited tasks became ready in turn, and their non-durable ancestor executed eight times.

**Cause.** A restore counted as a reader only from its start, so the ancestor was freed between two.

**Fix.** At an import or a retry, the run finds the reused outputs that its tasks will need, and counts their restores as readers
at once.

**Tests.** `reuse_executes_ancestor_several_times.py`.

**Cost.** One pass over the edges per import. It is a transition of version 4.
