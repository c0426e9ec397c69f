# N91: `run_sequential` showed its globals to other threads

- **Found by:** A model tester.
- **Symptom:** Another thread's `bind` sent the running task's old globals, and its assignment was undone.
- **Cause:** The task's state is assigned in the process's real modules.
- **Fix:** A `bind` in a thread that existed before the task waits for its end, for up to 600 s. Another thread's assignment to a global
  that the task's code never assigns is kept.
- **Remains:** Other threads still read the task's globals, also as arguments of `bind`. A thread that starts during the task does not wait,
  since it may be the task's. Only private namespaces or a child process would close this.
- **Tests:** `run_sequential_exposes_its_globals_to_other_threads.py`.
- **Cost:** Such a `bind` waits. If the task itself waits for that thread, the `bind` fails after 600 s.
