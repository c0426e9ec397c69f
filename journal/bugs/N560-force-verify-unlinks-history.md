# N560: `force-verify` of a corrupt log removed the history

**Found by.** A model, by reading and then on real processes.

**Symptom.** If the command came before the first start on that log, no file had the finished runs afterwards.

**Cause.** The command rewrites the log. The next start saw an intact one without a snapshot, and removed the history in order to rebuild it.

**Fix.** The command first renames the history to `history.corrupt`, as [a start](N345-damaged-index-deletes-history.md) does. By reading, a crash between
the creation of the next history and its schema let that empty file replace the renamed one. It now counts as having no runs.

**Test.** `corrupt_log_deletes_only_history.py --log --force-verify`, and `test_file_without_a_schema_replaces_no_kept_history`.

**Cost.** None.
