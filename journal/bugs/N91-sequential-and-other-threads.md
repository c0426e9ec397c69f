# N91: `run_sequential` showed its globals to other threads

- **Found by:** A model tester.
- **Symptom:** Another thread's `bind` sent the running task's old globals, and its assignment was undone.
- **Cause:** The task's state is assigned in the process's real modules.
- **Fix:** A `bind` in a thread that existed before the task waits for its end, for up to 600 s. Another thread's assignment to a global
  that the task's code never assigns is kept.
- **Tests:** `run_sequential_exposes_its_globals_to_other_threads.py`.
- **Cost:** Such a `bind` may wait, as described below.

## A bind that a task waits for

The first fix was a regression: if the task waited for the binding thread, that `bind` failed after 600 s. It now copies the state at once, and
compares each replaced value that it has read with the caller's. It waits only if one differs. Then the thread may work for the task or for the
caller, and no value is right for both. `bind_in_a_thread_for_which_a_task_waits` in `tests/programs/task_state.txt` is the test. Such a `bind`
pickles those values twice more. Not measured.

## Given up

Other threads still read the task's globals, since a module has one dict for all threads. Two alternatives were tried on small programs:

- In a forked child, a task that uses a setup function's thread pool never ends, because the fork lacks its threads.
- With a private copy of its globals, a function read `SCALE` as 1 and its module's attribute `SCALE` as 2.

The case N91 of `partly_fixed_state_differs.py` is an expected failure.
