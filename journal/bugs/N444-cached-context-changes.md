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

## Changes that a miss does not show

An assignment of an equal value leaves no trace, and misses after the eighth are not monitored. A first attempt kept a result only for
tasks with the same settings. It gave the right value, but 20 tasks that each set a variable of their own loaded an unrelated model 20 times.

Such a change matters only if it outlasts its task: after a `with` block, a plain loop would lack it too. So a task with a cache miss compares its settings at its end with those at its start.

- If it has left a setting that a monitored miss found already changed, that setting counts as one that the function changes. A task with another value runs the function again.
  A variable counts only if the miss read or assigned it, which can be observed. So the 20 tasks load the model once.
- If it has left any setting and has unmonitored misses, the cache is cleared, and the first 1,024 misses are monitored. Each further such task adds eight.

Both err toward running the function again. Monitoring every miss was not built: at 0.4 ms each, a memoized recursion would take minutes.
3,000 tasks with a cache hit took a median of 0.57 s before and 0.59 s after, and with a miss each 0.60 and 0.64 s. Those are nine alternating runs each, whose spread was larger than that.

A change to a library's option in another thread is still missed, and is listed with N54. The tests are the cases N444 of `partly_fixed_state_differs.py`.
