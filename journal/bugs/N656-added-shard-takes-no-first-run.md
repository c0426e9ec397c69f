# N656: an added shard took no process's first run

- **Found by:** a model tester. 0.4.0 has it too.
- **Symptom:** After `caravel shard add`, 20 of 20 calls of `caravel submit` with an earlier user file put their runs on shard 0.
- **Cause:** The client sampled the shards of its file before the first reply brought the shard map.
- **Fix:** It samples again if the map has grown during its pings.
- **Test:** `added_shard_takes_no_command_line_run.py`.
- **Cost:** One more round of pings in the first submission of a process whose file lacks a shard.
