# N861: a time report does not name the quota

- **Found by:** reading `client/time_report.py`.
- **Symptom:** A run that waited for its quota reports `waiting for a slot or an executor`, beside a pool with free slots. Its least possible duration ignores the quota.
- **Not fixed:** Grants are outside the log, so a finished run has no record of its quota or of that wait.
