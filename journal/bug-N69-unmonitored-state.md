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
- An executor wraps `ABCMeta.register` and the methods and assignments that change a logger. It undoes the calls of the user's code before
  the next task. Calls of a library, an import, a setup function or a cached function stay, since nothing would repeat them.
- Comparing all loggers was rejected: it cannot tell a task's handler from that of a library which the task imports.

The tests are the case N69 of `partly_fixed_context_differs.py`, and `registrations_of_earlier_tasks` in `tests/programs/task_state.txt`.
After a task has registered a class, the executor clears the cache of every abstract class. That cost was not measured.

## A related failure

A model's test of this fix showed that a task which called `logging.basicConfig` could not bind further tasks: its context included the root
logger's handlers, which cannot be pickled. They are no longer sent. `task_that_configures_logging_returns_a_graph` is the test.
