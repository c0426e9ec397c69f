# N911: two waits for an absent worker exceed the simulator's recovery bound

- **Found by:** a model, with the scenario `combined`, seed 912028. The seed depends on the commit.
- **Symptom:** A run ended 25.5 s after the faults, against a bound of 21.6 s. Its result was right.
- **Cause:** The only worker began a drain just after the faults had ended, at an election. It waited 12.4 s for a peer, and started no task meanwhile.
  A task then failed on its replacement, and the retry waited 10 s for the worker that had left. Both waits are intended, and the bound's 15 s cover only one.
- **Not fixed,** and the bound is unchanged. A retry need not wait for a worker that has exited after a drain.
