# N56: A change during another thread's `bind` stayed lost

- **Found by:** A model tester.
- **Symptom:** Later binds sent the old value until something else changed.
- **Cause:** The snapshot was recorded after the pickle, so it included a change that the pickle lacked. A shared collection's stale monitor
  was also recorded as the expected state.
- **Fix:** While the program has other threads, a function's state is pickled again after its snapshot, and is reused only if that snapshot
  is still current. Repeated arguments are verified by a second pickle, and shared collections are recorded first.
- **Tests:** `change_during_another_threads_bind_is_lost.py`; `change_while_another_thread_binds` in `tests/programs/task_state.txt`.
- **Cost:** With other threads, as in a Jupyter kernel, a `bind` after a change copies the state twice. On a busy machine, that `bind` of a small state
  took 2.1 ms of CPU time, and 1.6 ms without threads. 0.4.0 took about 0.9 ms. An unchanged one took 26 µs instead of 18.
  These figures include the other fixes of this release.

## An intermittent test

`test_long_list_of_paths_in_each_argument_is_serialized_a_few_times` failed once, with three pickles instead of two. The verification adds one
whenever another thread exists, as after some earlier tests. The test now sets that condition: its limit is still two without a thread, and three with one.

## The remaining form

Every thread that runs Python code before or after the pickle now counts, listed or not. The case N56 of `partly_fixed_state_differs.py`
shows it. It costs one or two calls of `sys._current_frames` per copy.

## Given up

A thread that runs Python code only during the pickle, such as a native library's callback, is not seen. Verifying every pickle was tried. Some
objects change whenever they are pickled, so their copy could never be reused: 50 binds of a function with a global Matplotlib figure took
6.7 s instead of 0.1 s. The case N56_short_thread is an expected failure.
