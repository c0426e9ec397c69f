# N803: two waits for workers that have exited add up

- **Found by:** a model checker, with `python -m tests.simulation lowered --first-seed 70264 --seed-count 1`, which fails its recovery bound of 22.9 s by about 1.5 s. The run then completes.
- **Symptom:** The only worker drains, and exits about 13 s after the last fault. Its replacement then waits 10 s before it repeats a task that has raised on it.
- **Cause:** The second delay is the documented wait for a worker that has just disconnected, although the replacement has that worker's address. The first fits `PEER_RETURN_TICK_COUNT`, but was not traced. Both waits are older than the features of this check.
- **Not fixed:** It needs a pool of one worker. The simulator's bound is unchanged, and that seed is not among those of the test suite.
- **Again in the check of 0.6.0,** with two workers that both drained: `items`, seed 1600011 on e7ba7899, ended after 23.4 s against a bound of 22.0 s. With `DECLINED_RUN_TIMEOUT_S` at 6 s instead of 10 s it took 19.4 s, which confirms the second wait.
