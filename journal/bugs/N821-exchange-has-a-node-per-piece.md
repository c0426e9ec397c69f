# N821: an exchange has a node for each piece in the client

- **Found by:** a model, with the scenario `continent` at full size.
- **Symptom:** 1,002,858 tasks with 20,000,000 pieces took 96 s of CPU and 4.0 GB to build, and another 206 s and 7.8 GB to compile, on cores at about a third of their speed. The plan has each exchange as one edge set.
- **Cause:** The program calls `node[key]` for each piece, and the compiler orders those nodes to keep the tasks' seeds. The profile is flat, except that garbage collections take most of the building.
- **Tried:** Arrays in place of lists and a `Counter` saved a sixth of the memory and a quarter of the compilation, at 2,000,000 pieces.
- **Fix:** A call that takes the producers and returns a node for each reader would need no object per piece. It is a new public name, and is not built.
