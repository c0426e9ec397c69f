# N38: concurrent replacements lost updates of the cluster file

**Found by.** A model tester, on real processes.

**Symptom.** The file recorded one of three.

**Cause.** Each command saved the file that it had read at its start.

**Fix.** `replace`, `grow`, `shard init` and `shard add` lock the file, read it again, and merge by version.

**Tests.** `concurrent_replace_loses_file_update.py`.

**Cost.** A lock file beside the cluster file.
