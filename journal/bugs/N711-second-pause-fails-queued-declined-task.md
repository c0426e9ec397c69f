# N711: a second pause still failed a declined task that no worker had claimed

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** As in [N631](N631-second-pause-fails-declined-run.md), if the suitable worker's slot was busy between its pauses.
- **Cause:** The timeout restarted only when the task came back from an owner.
- **Fix:** It also restarts when the worker to which the task was on offer is gone, and no further worker has declined it.
- **Test:** `test_decline_timeout_restarts_after_an_unclaimed_offer`. The tester's script passes too.
- **Cost:** None.
