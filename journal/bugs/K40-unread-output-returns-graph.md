# K40: an unread output could not be replaced by a graph

**Found by.** It was known before 0.5.0, and a model tester reproduced it.

**Symptom.** A lost output that nothing had read was recomputed, the function returned a graph this time, and the run failed with
`DigestMismatch`.

**Cause.** Only a value could replace a value.

**Fix.** The commit goes to `commit_expansion`. A replaceable restore already has the counters of a first execution, so only the
commit count needs a correction.

**Tests.** `unread_output_returning_graph_fails.py`, and `test_graph_replaces_an_unread_output`.

**Cost.** None. It is a transition of version 4.
