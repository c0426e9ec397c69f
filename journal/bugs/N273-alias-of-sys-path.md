# N273: A global that is `sys.path` had the executor's entries

- **Found by:** A model tester, as a regression of N59's fix.
- **Symptom:** A task that only read it missed the client's directories.
- **Cause:** The fix of N59 sent it by name, but the context does not send its content.
- **Fix:** It is a copy again, unless the function's code changes it.
- **Tests:** `alias_of_the_search_path` in `tests/programs/task_state.txt`.
- **Cost:** None known.

## The remaining form

A function that changes its alias now carries the client's entries. While its task runs, `sys.path` has those, followed by the executor's
others, which spawned children need. The importer cache blocks the client's own directories, as it does those of local modules.
The case N273 of `partly_fixed_context_differs.py` shows it. It costs one comparison of the list per task.
