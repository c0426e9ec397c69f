# K24: Edits of an installed package kept its build

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** After an edit of a data file, or of a native package's source, tasks ran old code and `reuse=` took old outputs.
- **Cause:** Only `.py` files were hashed, and only portable digests were compared with the client's.
- **Fix:** Each recorded file but native libraries is hashed if it is newer than its installation. The edits have their own digest, which
  workers must share with an edited client.
- **Remains:** A worker reports an edit only after its restart. Replaced native libraries are not detected.
- **Tests:** `edited_package_keeps_its_build.py`.
- **Cost:** One `stat` per file at a node's start and a client's first submission. An unfinished run of 0.4.0 on a package with edited data
  files needs `retry`. Not measured.
