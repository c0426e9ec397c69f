# K72: unfinished runs of 0.3.0 failed on unpicklable globals

**Found by.** It was known before 0.5.0. A model reproduced it.

**Symptom.** A task failed on a `struct.Struct` of its module, or on a dict of connections.

**Cause.** 0.3.0 stored only the path of such an object, and 0.4.0 refused every one.

**Fix.** The task gets the object that the checked top level has created there, if its type matches and 0.3.0 recorded no settings. An entry
that the task's code creates on first use is removed, as in 0.3.0.

**Attempts and limits.** A run still fails if its module's top level makes a call that may have an effect, such as opening a connection, or
if the object is in an `lru_cache`. Repeating such calls is what 0.4.0 ended.

**Tests.** `unfinished_run_with_unpicklable_global.py`, with an expected failure for the remaining case.

**Cost.** None.

## Given up

No fix exists for a top level with an effect. A run of 0.3.0 stores neither the module's classes nor the settings of its connections, so only
that top level can create them. Running it repeats its effects in every executor, which destroyed data in 0.3.0. The run fails with the line
and the remedy instead.

**Attempt.** A build allowed every call in such a top level. A module that opens its log with mode `"w"` then emptied that file after the upgrade. The run with the connection
still failed, with the refusal of a global of 0.3.0.
