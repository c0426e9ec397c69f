# N901: a registration does not check the owner's quota

- **Found by:** the [check of automated jobs](../automation-check.md).
- **Symptom:** A user whose quota excludes a pool registers a schedule for it without a message. Each run is then refused, and its time counts as missed. `caravel pipeline list` names the quota.
- **Not fixed:** The quota that applies is the submitter's at each run, so the registration of a shared pipeline cannot be refused for it. A warning would suit a schedule.
