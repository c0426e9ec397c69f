# N444: A cached function's changes to the context are lost

- **Found by:** A model tester.
- **Symptom:** Later tasks lack the logger level, variable or `rcParams` entry that a cached function has set. 0.4.0 has this bug too.
- **Cause:** The context is restored before each task, and a cache hit does not repeat the change.
- **Fix:** A monitored miss records the settings before and after it: variables, library options, logger levels, `sys.path`, the umask and the
  directory. Once a call has changed one, the executor takes the results out of the cache before each task. The task's first call then writes
  the changed settings, and returns the kept result. If those settings match no recorded call, the function runs again. Running it for every
  task was rejected, since a model loader often sets a variable (N440).
- **Failed attempts:** Counting every difference repeated loaders that call `logging.info` or open a figure. So a handler for the task's log,
  the backend that pyplot selects, the cache of `gettempdir` and warning filters without an "error" do not count.
- **Tests:** `cached_function_loses_its_context_changes.py` and `cached_function_changes_the_context.py`.
- **Cost:** Only such functions pay. A task's first call of each entry took about 0.4 ms on a busy machine, with a dozen libraries loaded. An entry runs again
  if its first call followed another that had made the same change. At most 1,024 entries are kept between tasks.

## Given up

A function whose first change is not observed: the task had already assigned the same value, it comes after the eighth miss (see N54), or it
is to a library's option in another thread. An assignment of an equal value leaves no trace. The attempt therefore kept a result only for
tasks with the same settings. It gave the right value, but 20 tasks that each set a variable of their own loaded an unrelated model 20 times
instead of once. The case N444 of `partly_fixed_state_differs.py` is an expected failure.
