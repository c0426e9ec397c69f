# A direct call as the oracle for values

`run_sequential` shares the serializer with the cluster, so a comparison with it missed several wrong values.
`tests/programs/value_generator.py` generates programs instead, and each runs twice: with plain calls in one process, and on a cluster from another.

- A case has two equal values, and aliases of them: the same object, an item, a view or a lazy pandas copy, each in a random wrapper.
- It writes to each in turn, and describes all of them after each write.
- The routes are one argument, several arguments, a global, a closure, an argument with a global, an output, a forwarded input and a result.
- Sizes and lengths lie on both sides of the thresholds, which the generator imports from the source.

On 0.4.0, about a third of the cases of each seed fail. Those include equal large globals (N46) and lists of SciPy results (N47).
After the listed bugs were fixed, the test found one more: an array that both a large list and the rest of an argument held (see K12).
Nine seeds then passed. The suite runs three, of about 20 s each.

It generates no classes, sets, random generators or views across arguments. `tests/programs/value_fidelity.txt` has fixed programs for classes.
