# N181: a follower whose fsync hung showed as healthy

**Found by.** A model tester, on 0.4.0.

**Symptom.** An operator who then stopped another replica stalled the shard.

**Cause.** The check compared applied entries, and a follower applies committed entries before its own sync.

**Fix.** It also waits for the synced index.

**Tests.** `hung_log_disk_shows_healthy.py`.

**Cost.** A replica whose syncs take over a second is `unverified` under load.
