# N965: one leader limits the rate of a run

- **Found by:** a model, by extrapolating the scenario `continent`. See [continent.md](../continent.md).
- **Symptom:** The continent needs 16,000 commits/s. A leader has reached 20,000 on one machine, and 5,000 to 7,500 on separate ones.
- **Cause:** A run is on one shard, and each task of a chain has its own commit and reply.
- **Fix:** A worker could commit a chain's tasks together, or a run could span shards. Neither is built.
