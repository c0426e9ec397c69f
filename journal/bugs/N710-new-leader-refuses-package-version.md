# N710: a new leader refused a package version that an idle worker had

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** For about 5 s after a silent leader loss, `submit` raised `IncompatibleVersionError`.
- **Cause:** The fix of [N632](N632-new-leader-refuses-valid-run.md) left the selection of package versions outside its wait.
- **Fix:** That selection waits too, also for a retry.
- **Test:** `test_new_leader_waits_for_a_worker_of_the_clients_versions`. The tester's script passes too.
- **Cost:** After an election or a restart, this refusal comes up to 12 s later. A call with a shorter timeout reports that timeout instead.
