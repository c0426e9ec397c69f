"""Binds in one thread while a task in another one has replaced the globals of the process."""

import threading
import time
from collections.abc import Callable
from typing import Any, Protocol, TypeVar

from caravel.protocol.errors import GraphError
from caravel.serialization.pickling.reducers import CACHED_FUNCTION_TYPE, reduce_empty_cache
from caravel.serialization.task_state.capture import FunctionCapture
from caravel.serialization.task_state.live_state import (
    LiveState,
    excluded_threads,
    get_class_namespace,
    isolation_lock,
    read_value,
    running_states,
)
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.task_state.state_reducers import find_state_reducer
from caravel.serialization.values import compute_segments_digest, serialize_value

_TIMEOUT_S = 600
_POLL_INTERVAL_S = 0.05


class _Binding(Protocol):
    capture: FunctionCapture


B = TypeVar("B", bound=_Binding)


def bind_beside_task(create_binding: Callable[[], B]) -> B:
    """Wait for the task's end only if it has other values of what the binding reads.

    The task may be waiting for this thread.
    """
    if threading.current_thread() not in excluded_threads:  # The task may have started this thread.
        return create_binding()
    deadline, timeout_s = time.monotonic() + _TIMEOUT_S, 0.0
    compared_states: list[tuple[LiveState]] = []
    name = None
    while not isolation_lock.acquire(timeout=timeout_s):
        timeout_s = _POLL_INTERVAL_S
        if (states := running_states.copy()) and states != compared_states:
            binding, compared_states = create_binding(), states
            name = _find_differing_name(binding.capture, [state for (state,) in states])
            # Two tasks may have one state, but each has its own tuple.
            if name is None and list(map(id, states)) == list(map(id, running_states)):
                return binding
            compared_states = states if name else []
        if time.monotonic() > deadline:
            raise GraphError(
                f"bind() waited {_TIMEOUT_S} s for a task of run_sequential or replay_task in "
                f"another thread, whose value of {name or 'the globals'} replaces this program's; "
                "bind after that call returns"
            )
    try:
        return create_binding()
    finally:
        isolation_lock.release()


def _find_differing_name(capture: FunctionCapture, states: list[LiveState]) -> str | None:
    read_keys = {(id(namespace), name) for namespace, name in capture.collector.lookups}
    read_ids = set(map(id, capture.collector.namespaces))
    for owner, name, original in (item for state in states for item in state.list_originals()):
        value = read_value(owner, name)
        if isinstance(owner, dict | type):
            key = id(owner if isinstance(owner, dict) else get_class_namespace(owner))
            if (key in read_ids or (key, name) in read_keys) and not _are_equal(value, original):
                return name
        elif [value] != [original] and not _are_equal(value, original):
            return name
    return None


def _are_equal(first: object, second: object) -> bool:
    try:
        return first is second or _compute_digest(first) == _compute_digest(second)
    except Exception:  # One of them cannot be pickled.
        return False


def _compute_digest(value: object) -> bytes:
    return compute_segments_digest(serialize_value(value, _DefinitionCollector()))


class _DefinitionCollector(ReferenceCollector):
    """Pickles the user's functions by value, since only the task's copy has its global name."""

    def _reduce_global(self, value: object) -> Any:
        return NotImplemented

    def _reduce_library_object(self, value: Any) -> Any:
        cls = type(value)
        if hasattr(cls, "reduce_by_value"):
            return value.reduce_by_value()
        if cls is CACHED_FUNCTION_TYPE:
            return reduce_empty_cache(value)
        return (find_state_reducer(cls) or super()._reduce_library_object)(value)
