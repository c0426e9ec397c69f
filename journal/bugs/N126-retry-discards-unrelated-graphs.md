# N126: a retry replaced an unrelated checkpoint

**Found by.** A model tester, on 0.4.0.

**Symptom.** After a `DigestMismatch` on an input of a task that had returned a graph, `retry` executed another branch's
checkpoint again, and returned another value than the client had read.

**Cause.** Task indices allow no gaps, so `retry_records.py` removed every returned graph of the run as soon as one parent was
discarded.

**Fix.** The discard now follows a task into the graph that it returned. Only the graphs of discarded parents are removed, and the
tasks of the others are renumbered. The leader does this before it logs the retry, so no transition changes. One unit test had
pinned the old behavior, and now expects the unrelated graph to stay.

**Tests.** `retry_discards_unrelated_returned_graphs.py`, and
`test_retry_keeps_and_renumbers_the_graphs_that_do_not_derive_from_a_mismatched_output`. The 1,000 random histories of
`test_retry_generations.py` check that no retry mixes two generations.

**Cost.** In such a retry, a task of a returned graph may have another index than in the failed run.
