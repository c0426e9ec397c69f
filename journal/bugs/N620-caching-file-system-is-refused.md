# N620: a caching file system of fsspec was refused

- **Found by:** a model tester. It is a regression from the fix of N540; 0.4.0 ran the program.
- **Symptom:** An argument with a `simplecache::` or `filecache::` file system gave `SerializationError`.
- **Cause:** `reduce_file_system` read `__reduce_ex__` from the instance, for which `CachingFileSystem` raises `AttributeError`.
- **Fix:** It calls the class's method.
- **Test:** `tests/regressions/serialization/caching_file_system_is_refused.py`.
- **Cost:** None.
