# N565: a value from `_asyncio` broke asyncio in its executor

- **Found by:** CI, once. A model traced it. 0.4.0 has it too.
- **Symptom:** `RuntimeError: Timeout should be used inside a task` in the client of a task, in
  `test_tasks_that_wait_for_their_own_submissions_release_their_slots`. It seemed to depend on load, but depends on the test modules that the
  process has imported.
- **Cause:** `asyncio.get_running_loop`, `Future` and `Task` pickle as globals of `_asyncio`. An executor has not imported `asyncio`, so the load imported the
  extension first. The two import each other, and Python 3.11 then creates the table of current tasks twice: `current_task()` reads one, and tasks write
  the other. `python -c "import _asyncio, asyncio"` has the same defect. In CI, another test module's `patch("asyncio.get_running_loop")` made `bind` send that attribute.
- **Fix:** A finder in the root template imports `asyncio` whenever `_asyncio` is requested first. That covers globals, arguments and inputs.
- **Rejected:** Importing `asyncio` in every template makes each fork more expensive. Pickling the public name would change the bytes of outputs.
- **Test:** `asyncio_function_breaks_current_task.py`.
- **Cost:** One call per import in an executor. Not measured.
