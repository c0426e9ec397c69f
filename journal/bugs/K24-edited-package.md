# K24: Edits of an installed package kept its build

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** After an edit of a data file, or of a native package's source, tasks ran old code and `reuse=` took old outputs.
- **Cause:** Only `.py` files were hashed, and only portable digests were compared with the client's.
- **Fix:** Each recorded file but native libraries is hashed if it is newer than its installation. The edits have their own digest, which
  workers must share with an edited client.
- **Tests:** `edited_package_keeps_its_build.py`.
- **Cost:** One `stat` per file at a node's start and a client's first submission. An unfinished run of 0.4.0 on a package with edited data
  files needs `retry`. Not measured.

## The remaining form

Replaced native libraries have a third digest. `reuse=` takes no output if it differs between the runs' workers, or if the client has replaced
a library of the workers' build. It excludes no worker, since an image may strip its libraries; a native package could always have another
build on the workers. The tests are the case K24 of `partly_fixed_context_differs.py`, and one in `test_package_versions.py`. A node's start
and a client's first submission hash each library that is newer than its installation. Not measured.
