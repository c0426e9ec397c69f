# N84: A `MappingProxyType` was detached from its mapping

- **Found by:** A model reviewer.
- **Symptom:** The proxy in an argument or output missed the task's additions to its dict.
- **Cause:** Only the pickler of globals had the reducer that keeps a view attached.
- **Fix:** All picklers share `container_views.py`. `keys()` and `values()` stay attached only if the pickle already has their dict (N265).
- **Tests:** `mapping_proxy_becomes_detached_dict.py`; `views_and_weak_containers` in `tests/programs/value_fidelity.txt`.
- **Cost:** None that was measured.
