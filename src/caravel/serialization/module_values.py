"""Collects the plain data of local modules, so that tasks see what the client assigned to them."""

import pathlib
import sys
import threading
import types
import warnings
from typing import Any

from caravel.protocol.limits import MAX_MODULE_VALUE_ITEM_COUNT, MAX_MODULE_VALUE_STRING_LENGTH
from caravel.serialization.environment import ShippedModule
from caravel.serialization.local_modules import is_local_path
from caravel.serialization.name_scan import ModuleNames, classify_module_names, scan_names
from caravel.serialization.pickler import CodeReferences
from caravel.serialization.values import serialize_value

_CONTAINER_TYPES = frozenset({tuple, list, set, frozenset, dict})
_PLAIN_TYPES = _CONTAINER_TYPES.union(
    {types.NoneType, bool, int, float, complex, str, bytes, range},
    {pathlib.PosixPath, pathlib.PurePosixPath},
)


def collect_module_values(
    modules: dict[str, ShippedModule], references: CodeReferences
) -> dict[str, bytes]:
    """Return, by module name, the serialized globals that replace those of a worker's import."""
    if not modules:
        return {}
    task_code = frozenset(code for code, _ in references.code_objects)
    module_names = classify_module_names(
        tuple(modules),
        tuple(module.compressed_source for module in modules.values()),
        frozenset(references.definition_names),
        task_code,
    )
    written_names = _find_names_written_by_callers(module_names, task_code)
    serialized_values = {}
    for module_name in modules:
        values = {}
        for name, value in list(getattr(sys.modules.get(module_name), "__dict__", {}).items()):
            if type(value) not in _PLAIN_TYPES or name.startswith("__"):
                continue
            if name in module_names.per_process and name not in written_names:
                continue
            if _is_small_plain_data(value):
                values[name] = value
            elif name in written_names:
                warnings.warn(
                    f"tasks do not see changes to {module_name}.{name}: it is not plain data of "
                    f"at most {MAX_MODULE_VALUE_ITEM_COUNT} items and "
                    f"{MAX_MODULE_VALUE_STRING_LENGTH} characters; pass it as an argument",
                    RuntimeWarning,
                    stacklevel=1,
                )
        if values:
            serialized_values[module_name] = b"".join(serialize_value(values))
    return serialized_values


def _find_names_written_by_callers(
    module_names: ModuleNames, task_code: frozenset[types.CodeType]
) -> set[str]:
    """Scan the user's code on the stacks of this thread and the main thread."""
    names: set[str] = set()
    for thread_id in {threading.get_ident(), threading.main_thread().ident or 0}:
        frame = sys._current_frames().get(thread_id)
        while frame is not None:
            is_internal = str(frame.f_globals.get("__name__")).startswith("caravel.")
            if not is_internal and is_local_path(frame.f_code.co_filename):
                usage = scan_names(frame.f_code, task_code)
                names.update(usage.assigned, usage.mutated)
                for name in module_names.written_by_function.keys() & usage.mentioned:
                    names |= module_names.written_by_function[name]
            frame = frame.f_back
    return names


def _is_small_plain_data(value: object) -> bool:
    """The item limit also ends the traversal of a cyclic container."""
    items: list[Any] = [value]
    item_count = string_length = 0
    for item in items:
        item_type = type(item)
        if item_type in _CONTAINER_TYPES:
            item_count += len(item)
            if item_count > MAX_MODULE_VALUE_ITEM_COUNT:
                return False
            items.extend([*item, *item.values()] if item_type is dict else item)
        elif item_type is str or item_type is bytes:
            string_length += len(item)
        elif item_type not in _PLAIN_TYPES:
            return False
    return string_length <= MAX_MODULE_VALUE_STRING_LENGTH
