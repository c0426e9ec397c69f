# N88: The asyncio client read globals after an `await`

- **Found by:** A model tester.
- **Symptom:** Concurrent `submit_graph` calls all sent the last coroutine's globals, and no thread-local option.
- **Cause:** They were captured in a thread.
- **Fix:** Keyed graphs and Dask collections compile before the first `await`. Bound nodes still compile in a thread.
- **Tests:** `async_submit_graph_captures_state_in_a_thread.py`.
- **Cost:** That compilation blocks the event loop.
