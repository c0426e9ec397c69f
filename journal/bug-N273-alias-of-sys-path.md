# N273: A global that is `sys.path` had the executor's entries

- **Found by:** A model tester, as a regression of N59's fix.
- **Symptom:** A task that only read it missed the client's directories.
- **Cause:** The fix of N59 sent it by name, but the context does not send its content.
- **Fix:** It is a copy again, unless the function's code changes it.
- **Remains:** A task that changes it reads the executor's entries. An imported `rcParams` has the task's `backend` and `interactive`, as
  `matplotlib.rcParams` has.
- **Tests:** `alias_of_the_search_path` in `tests/programs/task_state.txt`.
- **Cost:** None known.
