# N55: `bind` sent another thread's `threading.local` values

- **Found by:** A model tester.
- **Symptom:** Four threads bound one task, and all got one thread's values.
- **Cause:** The snapshot compared the local's references, which are equal in all threads.
- **Fix:** It also compares the identity of the calling thread's dict.
- **Tests:** `thread_local_has_another_threads_value.py`; `thread_local_values` in `tests/programs/task_state.txt`.
- **Cost:** Binds of such a function from alternating threads each copy its state. Not measured.
