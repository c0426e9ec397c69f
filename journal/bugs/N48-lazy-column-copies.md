# N48: A copied dataframe column changed with its original

- **Found by:** a model tester.
- **Symptom:** After `frame["raw"] = frame["crop"]` and a transfer, a write changed both columns. The same held between a frame and its
  `reset_index()`, a series or an index.
- **Cause:** Under copy-on-write, blocks share one array and a `BlockValuesRefs`. pandas' pickle keeps the first and omits the second.
- **Fix:** `pandas_blocks.BlockSeparator` copies the array of each later block or index that has the references of an earlier block.
  Sharing without those references, and pandas 2 without copy-on-write, stay as they are, since a direct call shares those writes.
- **Tests:** `dataframe_column_copy_aliased.py`; `test_write_to_a_pandas_object_changes_no_lazy_copy`.
- **Cost:** Such a column is stored twice, and copied during the pickle. Not measured.
