# A cache around a native class could not be sent

- **Found by:** CI, in a test whose task reaches every local module.
- **Symptom:** A global such as `functools.cache(collections.deque)` gave "cannot pickle 'classmethod_descriptor' object".
- **Cause:** Since this release, a cached function is sent with its own attributes. `update_wrapper` copies the dict of a class, and a
  descriptor there differs from the result of `getattr`, so it counted as the user's attribute.
- **Fix:** Items of the wrapped object's own dict are omitted too.
- **Tests:** `cache_around_a_native_class` in `tests/programs/task_state.txt`.
- **Cost:** None known.
