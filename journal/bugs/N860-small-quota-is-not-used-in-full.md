# N860: a small quota is not used in full by mixed or chained tasks

- **Found by:** measuring, in [quotas](../quotas.md).
- **Symptom:** 80 tasks with 1 to 4 `cpus` used 77% of a quota of 4. Chains of 50 ms tasks used 82% of a quota of 8, where a cluster of 8 slots reached 91%.
- **Cause:** Tasks start in their order, so nothing fills the slots that a wide task leaves. A worker without a queued task returns its grant, which is idle until the leader has given it to another.
- **Not fixed:** Keeping the grant until the commit's result would idle it for a commit's latency instead, which is longer.
