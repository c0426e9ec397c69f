# N671: a group of small blobs filled a replica's disk

- **Found by:** a model tester, as a lead. A model reproduced it on real processes.
- **Symptom:** 160 slots stored outputs of 250 KB at once. A replica with a disk of 128 MiB ended with 0.4 MiB free instead of its reserve of 6.4 MiB, and could not write its history.
- **Cause:** The check for free space counted a group of rows once. SQLite writes it to its write-ahead log, and again to the table.
- **Fix:** A group counts twice. The same load then left 5.4 MiB.
- **Test:** `tests/unit/test_blob_table_space.py`.
- **Cost:** Near the reserve, a replica refuses a group earlier, by the group's size.
