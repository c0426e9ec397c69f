"""Names the instances of a function's state, consistently with its ancestors. See `constants`."""

import itertools
import reprlib
import weakref
from collections.abc import Iterable
from typing import Any

from caravel.protocol.code_limits import MAX_CONSTANT_COUNT
from caravel.protocol.identifiers import compute_digest
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.modules.locations import ModuleKind, get_module_kind
from caravel.serialization.pickling.canonical import SCALAR_TYPES
from caravel.serialization.pickling.instances import has_plain_instances
from caravel.serialization.task_state.live_state import find_constant_table, resolve_namespace
from caravel.serialization.task_state.state_reducers import collect_attributes

_AMBIGUOUS = object()  # The value of a name that two tasks have given to distinct objects.


class ConstantSet:
    """Among the roots of an output, the constants that it may hold. Equal sets are identical."""

    def __init__(self, constants: dict[str, object]) -> None:
        self.constants = constants


_constant_sets = weakref.WeakValueDictionary[tuple[tuple[str, int], ...], ConstantSet]()


def merge_constants(constant_sets: Iterable[ConstantSet]) -> dict[str, object]:
    constants: dict[str, object] = {}
    for name, value in itertools.chain(*(item.constants.items() for item in constant_sets)):
        if name in constants or len(constants) < MAX_CONSTANT_COUNT:
            constants[name] = value if constants.get(name, value) is value else _AMBIGUOUS
    return constants


def omit_ambiguous_names(constants: dict[str, object]) -> dict[str, object]:
    return {name: value for name, value in constants.items() if value is not _AMBIGUOUS}


def name_constants(
    instances: Iterable[object], ancestor_sets: Iterable[ConstantSet]
) -> tuple[dict[str, object], ConstantSet | None]:
    """Return the argument of `set_constants`, and the set for the function's output."""
    constants = merge_constants(ancestor_sets)
    named_ids, own_ids = set(map(id, constants.values())), set[int]()
    table = find_constant_table() if running_task.run_id else None
    global_names: dict[str, dict[int, str]] = {}
    for value in instances:
        if len(own_ids) == MAX_CONSTANT_COUNT:
            break
        if id(value) not in named_ids:
            if (prefix := _describe_instance(value, global_names)) is None:
                continue
            # A new name in a task must differ from those that its successors have.
            names = (f"{prefix}-{i}{'-task' if table else ''}" for i in itertools.count())
            known_name = table and table.find_name(value)
            name = next(x for x in itertools.chain([known_name], names) if x and x not in constants)
            constants[name] = value
        own_ids.add(id(value))
    own_constants = {
        name: value if id(value) in own_ids else None
        for name, value in omit_ambiguous_names(constants).items()
    }
    key = tuple((name, id(value)) for name, value in constants.items())
    return own_constants, _constant_sets.setdefault(key, ConstantSet(constants)) if key else None


def _describe_instance(value: object, global_names: dict[str, dict[int, str]]) -> str | None:
    """Return text that equal programs give to `value`, or None if it needs no name."""
    cls: Any = type(value)
    if not has_plain_instances(cls):
        return None
    for module_name in (cls.__module__, "__main__"):
        if get_module_kind(module_name) in (ModuleKind.SCRIPT, ModuleKind.LOCAL):
            if module_name not in global_names:
                items = reversed(list(resolve_namespace(module_name).items()))
                global_names[module_name] = {id(item): name for name, item in items}
            if name := global_names[module_name].get(id(value)):
                return f"{module_name}:{name}"
    if cls.__eq__ is not object.__eq__:
        return None
    attributes = collect_attributes(value).values()
    text = repr([reprlib.repr(item) for item in attributes if type(item) in SCALAR_TYPES])
    return f"{cls.__name__}:{compute_digest(text.encode()).hex()[:8]}"
