# K15: A node and its item were separate copies

- **Found by:** Model testers of an earlier release, which documented it as a limit.
- **Symptom:** In `f.bind(node, node["bands"])`, an append to the second argument did not reach the first.
- **Cause:** An item is a task with its own output.
- **Fix:** `bind` selects an item from its container inside the call, if that container is an argument too (see N322). Two items without their
  container, items inside other arguments, and `map` still give copies.
- **Tests:** The case K15 of `shared_data_becomes_separate_copies.py`.
  The case K15 of `partly_fixed_values_differ.py` is an expected failure for a form that remains.
- **Cost:** One set per `bind` with several arguments, while any item node exists. The item is loaded twice (N322).

## Given up

Two items without their container. `bind` cannot know whether two items share an object, so the attempt gave every such call the container
as a further input. Then 200 tasks that took `data["x"]` and `data["y"]`, two numbers beside 500,000 rows, needed 60 s instead of 2 s,
because each loaded all rows. Avoiding that load is the purpose of an item.
