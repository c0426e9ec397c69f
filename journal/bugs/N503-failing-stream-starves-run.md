# N503: a stream of higher priority whose tasks commit nothing starved its user's run

- **Found by:** a model tester. 0.4.0 has it too. It is a gap in the fix of N154.
- **Symptom:** None of a run's ten tasks executed in 120 s, while runs of a higher priority failed or were cancelled.
- **Cause:** The pool time of a finished run counted only its commits.
- **Fix:** It also counts the failed and the cancelled attempts. The run completes after 65 s beside the failing stream, and after 135 s beside the cancelled one, whose backlog is longer.
  A retest of that case still saw no commit after 120 s. That is the rule of N154, ten times a backlog of 8.5 s, and the sum grew by about 0.65 s per second.
- **Test:** `unfinished_priority_stream_starves_run.py`. The suite omits its case `--cancel`, which takes longer and uses the same sum.
- **Cost:** That time also counts as the user's recent usage against other users.
