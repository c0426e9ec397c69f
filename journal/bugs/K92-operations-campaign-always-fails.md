# K92: every campaign with operations exited with 1

- **Found by:** A model's check of 0.4.0. Another model fixed it.
- **Symptom:** The derived load reported 41 and 49 unreadable runs. A real loss would have given the same report.
- **Cause:** It read old runs again that the campaign's `delete --older-than` had removed.
- **Fix:** A missing run is accepted only if a recorded deletion lists its ID, and the run had finished before that deletion's cutoff.
- **Test:** `run_checks.sh` `operations` with seed 5200011 now exits with 0, and accepts 16 deletions. In a trial with forged records, an
  unlisted run, an unknown one and one that was too young were each a violation. CI does not run this script.
- **Cost:** One more request per kept run.
