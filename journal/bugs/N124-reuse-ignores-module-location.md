# N124: `reuse=` gave a copy of a project the other copy's result

**Found by.** A model tester, on 0.4.0.

**Symptom.** A task that opened a file beside `__file__` was reused from another directory.

**Cause.** A local module's path was in neither the function's state nor the environment's digest.

**Fix.** If reachable code names `__file__`, `__path__`, `__spec__`, `inspect` or the like, the call key has the paths of the
function's local modules, and the rerun reason says so. Separately, each environment now has a `semantics_version`, so `reuse=`
takes no output of 0.4.0, which computed some wrong ones.

**Tests.** `reuse_ignores_module_location.py`, and `test_nothing_is_reused_from_a_release_that_computed_other_values`.

**Cost.** Such tasks run again after a project has moved, and all tasks run once after the upgrade.
