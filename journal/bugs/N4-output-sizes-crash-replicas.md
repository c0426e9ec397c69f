# N4: overstated output sizes crashed every replica at each start

**Found by.** A model tester, on 0.4.0.

**Symptom.** Nine imported outputs of 2**60 bytes overflowed the history writer, and 17 overflowed `apply_entry`.

**Cause.** Each size was checked on its own, and their sum was not.

**Fix.** `OutputReference` clamps its size to 4 TiB whenever it is constructed or decoded, so no sum over a run overflows,
and a log of 0.4.0 with such an entry replays. The leader refuses an import at that bound, and turns a commit with an invalid
size or digest into a failed attempt. It decodes each client operation once before it proposes it, and bounds a failure's
texts: an entry above 48 MiB would have stayed at the head of its queue. The usage query no longer uses `sum`, which raises
on overflow. A returned graph's `input_positions` could name tasks that it lacks, which raised in a run with `reuse=`; both
the worker and the transition now check them.

An output's token now also signs its size, so the leader logs no other size for a stored import.

**Tests.** `imported_output_size_crashes_replicas.py`, and `tests/unit/test_command_fuzzing.py`, which passes mutated plans,
imports, commits, failures and returned graphs through a leader, a follower and both history writers.

**Cost.** One Python call per constructed `OutputReference`, `TaskOutput` and `Commit`, and one check per commit on the
leader. Not measured.
