# N910: a large run leaves its quota after an election

- **Found by:** a model, with the simulator's scenario `combined`, in 1 of its first 90 seeds.
- **Symptom:** A run of 4,200 tasks with `max_slots=2` held all 8 slots once its leader had been killed, and kept them. Segments then began at 4,096 tasks.
- **Cause:** A new leader starts to index each segmented run when its gateway is created. The quota's enforcer is created later, so those hints had no `max_slots`.
  Workers start tasks without a grant in that case. The scenario `quotas` had no segmented run, and checked only tasks whose run had a `max_slots`.
- **Fix:** The enforcer applies the quotas to the existing hints. The same run then stayed at 2 slots.
- **Test:** `test_new_leader_applies_the_quota_to_a_large_run`.
