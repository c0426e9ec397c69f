# N821: an exchange has a node for each piece in the client

- **Found by:** a model, with the scenario `continent` at full size.
- **Symptom:** 1,002,858 tasks with 20,000,000 pieces take 34 to 48 s of CPU and 4.0 GB to build, and another 50 s and 1.1 GB to compile, on saturated cores. The plan has each exchange as one edge set.
- **Cause:** The program calls `node[key]` for each piece, and the garbage collector visits those nodes. If a piece has two readers, or its reader also takes another node, the compiler orders it like a task.
- **Tried:** Arrays in place of lists saved a quarter of the compilation, and implicit items two thirds of the rest. See [continent.md](../continent.md).
- **Fix:** A call that takes the producers and returns a node for each reader would need no object per piece. It is a new public name, and is not built.
