# N39: `result --output` dropped the state of arrays

**Found by.** A model tester, on real processes.

**Symptom.** A subclass's attribute and a hard mask were lost.

**Cause.** The value was pickled again with NumPy's own reductions.

**Fix.** The file uses the reducers of outputs for arrays and data frames whose own pickle drops state.

**Attempts and limits.** Other values keep the standard pickle, so that readers need no Caravel. Views in the file therefore do not share
memory.

**Tests.** `result_output_drops_array_state.py`.

**Cost.** Loading such an array needs Caravel.
