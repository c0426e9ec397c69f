# N935: a replica that stops first on a nearly full disk can leave its shard without a leader (open)

- **Found by:** a model, once, in `saved_runs_fill_disk_with_log.py` on [busy cores](../script-margins.md).
- **Symptom:** Three replicas with disks of 200 MB stopped in turn while runs committed, and all rebooted. The first was 108 entries behind, and needed a snapshot of 141 MB with 53 MB free. No replica led within 30 s.
- **Cause:** By reading, that of [N420](N420-deletion-forces-snapshot-transfer.md), with an ordinary snapshot: a restarted replica has no entries from before its snapshot, and rebooted replicas need all members to elect a leader.
- **Not fixed:** `caravel shard` names the missing space. The script now stops the replicas only once the commits are held, which is the state that it tests.
