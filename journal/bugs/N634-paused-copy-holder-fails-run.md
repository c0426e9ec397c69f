# N634: a pause of the reader that held an output's last copy failed the run at once

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** After the producer's crash, a reader became the holder of a nondeterministic output. Its later pause of 4 s failed the run with `DigestMismatch`, without the 12 s that a silent holder has.
- **Cause:** Every reader that the shard had tried counted as lost, since it might have no copy.
- **Fix:** Such a reader has the 12 s once it is released for its silence. It also stays the holder of record if the producer has exited.
- **Test:** `test_silent_reader_with_a_copy_has_time_to_return`. The tester's script passes too, but depends on timing.
- **Cost:** A run whose silent reader has no copy fails 12 s later.
- **Limit:** A report does not say why a fetch failed. A reader that still answers the leader, but not the fetching worker, counts as having no copy.
