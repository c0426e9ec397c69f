"""Selects and runs the setup functions with `in_client=False` that a task needs."""

from collections.abc import Iterable

from caravel.serialization.modules.setup_registry import setups
from caravel.serialization.modules.stored_environment import GlobalName, StoredSetup
from caravel.serialization.task_state.live_state import isolate_state
from caravel.serialization.task_state.private_function import PrivateFunction

# By name: the last definition that has run outside an executor, and the values that it assigned.
_local_results: dict[GlobalName, tuple[StoredSetup, dict[GlobalName, object]]] = {}


def select_deferred_setups(
    stored_setups: Iterable[object], keys: Iterable[GlobalName]
) -> list[StoredSetup]:
    """Return those that assign `keys`, and the earlier ones that they need, in their order."""
    required_keys, selected = set(keys), list[StoredSetup]()
    for setup in reversed(list(stored_setups)):
        if (
            isinstance(setup, StoredSetup)
            and setup.is_deferred
            and not required_keys.isdisjoint(dict(setup.assigned_names))
        ):
            selected.insert(0, setup)
            required_keys.update(PrivateFunction(setup.function).deferred_keys)
    return selected


def run_setups_locally(stored_setups: Iterable[object], function: PrivateFunction) -> None:
    """Serve `run_sequential` and `replay_task`. This process's own globals stay as they are."""
    for setup in select_deferred_setups(stored_setups, function.deferred_keys):
        previous_setup, values = _local_results.get(setup.name, (None, {}))
        if previous_setup != setup:
            setup_function = PrivateFunction(setup.function)
            setup_function.set_literals(setup.literals)
            with isolate_state():
                setup_function.import_modules()
                setup_function.prepare_call()()
                setups.record_values(dict(setup.assigned_names))
            values = {key: setups.values[key] for key, _ in setup.assigned_names}
            _local_results[setup.name] = setup, values
        setups.values.update(values)
