# N713: the second pause of a reader with an output's last copy failed the run at once

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** As in [N634](N634-paused-copy-holder-fails-run.md), after 0.6 s.
- **Cause:** The fetching worker still suspected the reader, and reported it before the leader had released it. The reader then counted as having no copy.
- **Fix:** A reader that returns adopts its copy. That now makes it an ordinary holder, which has 12 s.
- **Test:** `test_reader_that_has_adopted_its_copy_has_time_to_return`. The tester's script passes too.
- **Cost:** None.
