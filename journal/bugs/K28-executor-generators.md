# K28: Generators in setup values and caches were missed

- **Found by:** Known before this release; a model tester reproduced it.
- **Symptom:** Each executor repeated a seeded stream.
- **Cause:** The search stopped at 256 containers and skipped caches above 64 entries.
- **Fix:** The user's containers are searched in full, once per setup value or cached result. A large cache is listed after its misses reach
  1/64 of its size. `argparse.Namespace` counts as a container.
- **Second fix:** Inside other objects of libraries, the search skipped every `random.Random`, because clients draw their retry jitter from one.
  It now skips only those whose state shows no chosen seed (see [K25](K25-reuse-ignores-seeds.md)), and visits 4,096 containers.
- **Limit:** A library's object can reach all of that library's state, and the search runs for each new result of a cache, so it stays bounded.
- **Tests:** `executor_generators_repeat_draws.py`.
- **Cost:** One traversal per executor and value. Not measured. Each unseeded `random.Random` in a library's object adds about 4 ms.
