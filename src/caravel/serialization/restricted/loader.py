"""The restricted unpickler.

It refuses a pickle instead of skipping a part, so an ordinary load of a pickle that it has loaded
is safe too. `find_class` alone is not enough: a pickle can also assign to what that returns.
"""

import collections
import datetime
import enum
import io
import pickle
from collections.abc import Callable
from typing import Any

from caravel.protocol.output_parts import has_parts
from caravel.serialization.restricted.allowed_globals import (
    CONSTRUCTOR_NAMES,
    SETTER_NAMES,
    get_instance_class,
    resolve_global,
)
from caravel.serialization.restricted.placeholders import (
    GuardedGlobal,
    GuardedTuple,
    IncompleteObject,
    Placeholder,
    call_global,
    get_global_value,
    refuse_value,
    require_data,
    require_plain_names,
)
from caravel.serialization.values import deserialize_value, load_parts, split_value

_PLAIN_OPCODE_NAMES = (
    "BINBYTES BINBYTES8 BINFLOAT BINGET BININT BININT1 BININT2 BINPERSID BINUNICODE BINUNICODE8 "
    "BYTEARRAY8 EMPTY_DICT EMPTY_LIST EMPTY_SET EMPTY_TUPLE FRAME LONG1 LONG4 LONG_BINGET MARK "
    "MEMOIZE NEWFALSE NEWTRUE NEXT_BUFFER NONE POP POP_MARK PROTO READONLY_BUFFER SHORT_BINBYTES "
    "SHORT_BINUNICODE STACK_GLOBAL STOP"
)
_CONTAINER_TYPES = (
    *(dict, list, set),
    *(collections.Counter, collections.OrderedDict, collections.defaultdict, collections.deque),
)
_Handler = Callable[[Any], None]
_STANDARD_HANDLERS: dict[int, Any] = pickle._Unpickler.dispatch


class _Handlers(dict[int, _Handler]):
    def __missing__(self, opcode: int) -> _Handler:
        refuse_value(f"the pickle opcode {opcode:#x}")


class RestrictedUnpickler(pickle._Unpickler):
    """The Python implementation of pickle, since the native one has no hook for each opcode."""

    stack: list[Any]
    metastack: list[list[Any]]
    memo: dict[int, Any]

    def __init__(
        self, data: memoryview, buffers: list[Any], extra_globals: tuple[Any, ...]
    ) -> None:
        super().__init__(io.BytesIO(data), buffers=buffers)
        self._extra_globals = {(item.__module__, item.__name__): item for item in extra_globals}
        self._new_objects: dict[int, object] = {}  # By `id`, those that may still get a state.
        self._states: dict[
            int, object
        ] = {}  # An object may keep its state, which has been checked.
        self._memo_indices: dict[IncompleteObject, int] = {}

    def persistent_load(self, representative: Any) -> Any:
        return representative

    def find_class(self, module_name: str, name: str) -> Any:
        if function := self._extra_globals.get((module_name, name)):
            return GuardedGlobal(name, function, function)
        return resolve_global(module_name, name)

    def guard_tuple(self) -> None:
        for item in self.stack[-1]:
            if isinstance(item, Placeholder):
                self.stack[-1] = GuardedTuple(item.name, self.stack[-1])
                break

    def check_container(self, target: Any, items: list[Any]) -> None:
        require_data(items)
        if type(target) not in _CONTAINER_TYPES or id(target) in self._states:
            refuse_value(f"items for a {type(target).__name__}")

    def call_function(self) -> None:
        arguments = self.stack.pop()
        arguments = arguments.items if isinstance(arguments, GuardedTuple) else arguments
        function = self.stack[-1]
        if isinstance(function, GuardedGlobal) and function.name in SETTER_NAMES:
            target, state = arguments
            if function.name in ("caravel.load_dict_items", "extend", "update"):
                self.check_container(target, [state])
            else:
                self._check_state(target, state)
        self.stack[-1] = value = call_global(function, *arguments)
        if isinstance(value, IncompleteObject):
            self._memo_indices[value] = len(self.memo)
        elif isinstance(function, GuardedGlobal) and function.name in CONSTRUCTOR_NAMES:
            self._new_objects[id(value)] = value
        elif any(get_global_value(x) is type(value) for x in (function, *arguments[:1])):
            self._add_new_object(value)

    def create_instance(self) -> None:
        require_data([arguments := self.stack.pop()])
        if isinstance(item := self.stack[-1], GuardedGlobal) and item.build is not None:
            self.stack[-1] = value = IncompleteObject(item.name, item.build)
            self._memo_indices[value] = len(self.memo)
            return
        cls: Any = get_instance_class(item)
        self.stack[-1] = value = cls.__new__(cls, *arguments)
        if cls.__new__ is datetime.tzinfo.__new__:  # It bypasses the caches of dateutil.
            self._new_objects[id(value)] = value
        self._add_new_object(value)

    def _add_new_object(self, value: object) -> None:
        """The constructors of some classes return an instance that other code shares."""
        is_shared = isinstance(value, enum.Enum | datetime.tzinfo)
        is_shared &= type(value).__name__ != "tzfile"
        if not is_shared and type(value).__name__ != "MaskedConstant":
            self._new_objects[id(value)] = value

    def set_state(self) -> None:
        target, state = self.stack[-2:]
        if isinstance(target, IncompleteObject):
            self._freeze_state(state)
            self.stack[-2:] = [target.build(state)]
            if self.memo.get(index := self._memo_indices[target]) is target:
                self.memo[index] = self.stack[-1]
        elif hasattr(type(target), "__array_finalize__"):  # Its state replaces its memory.
            refuse_value("a change of an existing array")
        else:
            self._check_state(target, state)
            _STANDARD_HANDLERS[pickle.BUILD[0]](self)

    def _check_state(self, target: object, state: Any) -> None:
        if self._new_objects.pop(id(target), self) is not target:
            refuse_value(f"a change of an existing {type(target).__name__}")
        self._freeze_state(state)

    def _freeze_state(self, state: Any) -> None:
        require_data([state])
        for item in state if type(state) is tuple else [state]:
            require_plain_names(item)
            if isinstance(item, dict):
                self._states[id(item)] = item


def build_handlers(cls: type[RestrictedUnpickler]) -> _Handlers:
    handlers = _Handlers()

    def add_handlers(names: str, before: _Handler | None, after: _Handler | None = None) -> None:
        for opcode in (getattr(pickle, name)[0] for name in names.split()):
            steps = tuple(filter(None, [before, _STANDARD_HANDLERS[opcode], after]))

            def handle_opcode(loader: Any, steps: tuple[_Handler, ...] = steps) -> None:
                for step in steps:
                    step(loader)

            handlers[opcode] = handle_opcode if len(steps) > 1 else steps[0]

    add_handlers(_PLAIN_OPCODE_NAMES, None)
    add_handlers("TUPLE TUPLE1 TUPLE2 TUPLE3", None, cls.guard_tuple)
    add_handlers("FROZENSET", lambda x: require_data(x.stack))
    add_handlers("APPEND", lambda x: x.check_container(x.stack[-2], x.stack[-1:]))
    add_handlers("SETITEM", lambda x: x.check_container(x.stack[-3], x.stack[-2:]))
    # After a MARK, `stack` has only the items.
    add_handlers(
        "ADDITEMS APPENDS SETITEMS", lambda x: x.check_container(x.metastack[-1][-1], x.stack)
    )
    handlers[pickle.REDUCE[0]] = cls.call_function
    handlers[pickle.NEWOBJ[0]] = cls.create_instance
    handlers[pickle.BUILD[0]] = cls.set_state
    return handlers


RestrictedUnpickler.dispatch = build_handlers(RestrictedUnpickler)


def load_restricted_value(
    data: bytes | memoryview,
    extra_globals: tuple[Any, ...] = (),
    unpickler_class: type[RestrictedUnpickler] = RestrictedUnpickler,
) -> Any:
    """Like `deserialize_value`, but raise `RestrictedValueError` for anything but data."""
    if has_parts(data):
        return load_parts(data, lambda x: load_restricted_value(x, extra_globals, unpickler_class))
    if (parts := split_value(data)) is None:
        return deserialize_value(data)
    buffers = [bytearray(view) if view.readonly else view for view in parts[1]]
    value = unpickler_class(parts[0], buffers, extra_globals).load()
    require_data([value])
    return value
