# N69: A task's changes to some objects reached later runs

- **Found by:** A model tester.
- **Symptom:** A context variable's default, an enum member, a `datetime` subclass and slots kept a task's changes.
- **Cause:** The snapshot skipped subclasses of immutable types, and references do not show which slot is empty. A reload only updated an
  enum member's dict.
- **Fix:** The snapshot covers these, a function's annotations, an exception's cause and the attributes of pyproj objects. A load removes a
  member's other attributes.
- **Tests:** `unmonitored_state_reaches_later_tasks.py`; `changes_of_partly_mutable_objects` in `tests/programs/task_state.txt`.
- **Cost:** One comparison per such object. Not measured.

## The remaining forms

- `LiveState` restores the `__bases__` of the user's classes before each task, and after `run_sequential`.
- An executor wrapped `ABCMeta.register` and the methods that change a logger, and undid the calls of the user's code before the next task.
  That lost log records (N441) and was removed. Comparing all loggers was rejected earlier: it cannot tell a task's handler from a library's.

The test of the first is `bases_and_search_path_of_earlier_tasks` in `tests/programs/task_state.txt`.

## Given up

A task's changes to named loggers and its `ABC.register` calls reach later tasks. The attempt above broke each program that guards such a call with
state that outlasts the task, such as an attribute of the logger or of a cached object. The case N69 of `partly_fixed_context_differs.py` is an expected failure.

## A related failure

A model's test of this fix showed that a task which called `logging.basicConfig` could not bind further tasks: its context included the root
logger's handlers, which cannot be pickled. They are no longer sent. `task_that_configures_logging_returns_a_graph` is the test.
