# K28: Generators in setup values and caches were missed

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** Each executor repeated a seeded stream.
- **Cause:** The search stopped at 256 containers and skipped caches above 64 entries.
- **Fix:** The user's containers are searched in full, once per setup value or cached result. A large cache is listed after its misses reach
  1/64 of its size. `argparse.Namespace` counts as a container.
- **Remains:** Inside other objects of libraries, the search keeps its limit and skips `random.Random`, from which clients draw their retry
  jitter.
- **Tests:** `executor_generators_repeat_draws.py`.
- **Cost:** One traversal per executor and value. Not measured.
