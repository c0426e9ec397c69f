"""The `task` decorator and the nodes that form a graph."""

import datetime
import enum
import functools
import inspect
import itertools
import numbers
import operator
import pathlib
import types
import weakref
from collections.abc import Callable, Collection, Hashable, Iterable, Sized
from typing import Any, Generic, NoReturn, ParamSpec, Protocol, Self, TypeVar, Unpack, overload

from caravel.graph.autoreload import register_autoreload_rule
from caravel.graph.concurrent_binds import bind_beside_task
from caravel.graph.node_text import NODE_TEXT_SUFFIX as NODE_TEXT_SUFFIX
from caravel.graph.node_text import NodeText
from caravel.graph.options import DEFAULT_OPTIONS, TaskOptionOverrides, TaskOptions
from caravel.graph.signatures import check_signature
from caravel.graph.user_indexing import has_user_indexing
from caravel.protocol.errors import GraphError
from caravel.protocol.limits import MAX_NAME_LENGTH, MAX_TASK_COUNT
from caravel.protocol.output_parts import MIN_HASHED_KEY_ID
from caravel.protocol.plan import ConcurrencyLimit
from caravel.protocol.plan_validation import check_limit
from caravel.protocol.structs import convert_to_exact_str
from caravel.serialization.arguments.decoder import select_shared_item
from caravel.serialization.arguments.linking import StaleCaptureError, link_arguments
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.arguments.snapshots import (
    DEFERRED_TYPES,
    ArgumentSnapshot,
    snapshot_argument,
)
from caravel.serialization.context.capture import capture_context, get_extended_context
from caravel.serialization.context.library_options import local_callbacks
from caravel.serialization.context.record import ClientContext
from caravel.serialization.modules.locations import SCRIPT_NAMES
from caravel.serialization.parts.keys import compute_key_id
from caravel.serialization.pickling.pickler import Dependency
from caravel.serialization.pickling.reducers import get_global_name, is_installed
from caravel.serialization.randomness.item_generators import (
    ItemKey,
    encode_item_key,
    is_storable_key,
)
from caravel.serialization.task_state.capture import FunctionCapture, RootSet, capture_function
from caravel.serialization.task_state.live_state import excluded_threads
from caravel.serialization.task_state.snapshot import UntrackedState
from caravel.serialization.task_state.state_reducers import Call

P = ParamSpec("P")
R = TypeVar("R")
R_co = TypeVar("R_co", covariant=True)

_DATA_TYPES = (numbers.Number, Collection, enum.Enum, datetime.date, pathlib.PurePath)
_BRANCH_REMEDY = "its output is not computed yet, so test it inside a task that takes the node"


class Binding:
    """A task, with its state and context at a `bind`. Consecutive equal binds share one."""

    __slots__ = ("capture", "context", "indexed_binding", "task")

    def __init__(
        self, task: "Task[..., Any]", capture: FunctionCapture, context: ClientContext
    ) -> None:
        self.task = task
        self.capture = capture
        self.context = context
        self.indexed_binding: Binding | None = None  # With `capture.indexed_capture`.


class Node(Dependency, Generic[R_co]):
    """One call of a task. As an argument of another call, it stands for this call's output."""

    __slots__ = (
        *("__weakref__", "arguments", "binding", "container", "has_position", "items"),
        *("key", "key_id", "keyword_names", "source", "task"),
    )
    was_indexed = False  # Whether any node was, in this process.
    was_converted_to_str = False  # Whether any node was, in this process.
    source: Any  # The `OutputSource` of a node from `Run.get_output`. Unset in others.

    def __init__(
        self,
        task: "Task[..., R_co]",
        arguments: tuple[Any, ...],
        keyword_names: tuple[str, ...] = (),
        key: Hashable = None,
        binding: Binding | None = None,
    ) -> None:
        self.task = task
        self.arguments = arguments  # The values of `keyword_names` come last.
        self.keyword_names = keyword_names
        self.key = key
        self.binding = binding  # If None, the state and context are those at submission.
        self.output_roots = None if binding is None else binding.capture.output_roots
        self.key_id: int | None = None  # Set for `node[key]` with a literal key.
        self.container: Node[Any] | None = None  # That `node`, in an `ItemNode`.
        self.items: _ItemTable | None = None
        # False for a node that an adapter adds, so that the seeds of the others stay as they were.
        self.has_position = True

    def __repr__(self) -> str:
        key_text = "" if self.key is None else f" key={self.key!r:.{MAX_NAME_LENGTH}}"
        return f"<Node {self.task.name}{key_text}>"

    def __str__(self) -> str:
        """`print` needs a result, so `submit` finds a path or another value that contains it."""
        Node.was_converted_to_str = True
        return NodeText(f"{repr(self)[:-1]}{NODE_TEXT_SUFFIX}")

    def __getitem__(self, key: Any) -> "Node[Any]":
        """Return a node for that item of this call's output. `key` may be a node."""
        is_index = type(key) is int and 0 <= key < MIN_HASHED_KEY_ID
        if (key_id := key if is_index else compute_key_id(key)) is None:
            return self._bind_item(key)
        if (items := self.items) is None:
            items = self.items = _ItemTable(self)
        if items.binding is None:
            node = self._bind_item(key)
            node.key_id = key_id
            return node
        identity = key if is_index else (type(key), key_id)
        if (entry := items.nodes.get(identity)) is not None and (
            earlier_node := entry if isinstance(entry, Node) else entry()
        ) is not None:
            item_repeat_counts[earlier_node] = item_repeat_counts.get(earlier_node, 0) + 1
            return earlier_node
        node = ItemNode(self, key, key_id, items.binding)
        is_weak = len(items.nodes) < _MAX_WEAK_ITEM_COUNT
        items.nodes[identity] = weakref.ref(node) if is_weak else node
        return node

    def _bind_item(self, key: Any) -> "Node[Any]":
        """Return a task with the present globals and context."""
        Node.was_indexed = True
        node = _get_item.bind(self, key)
        if not is_storable_key(key) and type(key) not in NODE_TYPES:
            copied_keys[node] = encode_item_key(key)
        parts = key if isinstance(key, tuple) else (key,)
        if not all(isinstance(item, _SCALAR_KEY_TYPES) and item.__hash__ for item in parts):
            return node
        # With one node for each item, a run knows whether several tasks hold that item.
        identity = id(self), type(key), *map(type, parts), *parts, copied_keys.get(node)
        earlier_node = _item_nodes.get(identity)
        if earlier_node is not None and _are_equivalent(earlier_node.binding, node.binding):
            item_repeat_counts[earlier_node] = item_repeat_counts.get(earlier_node, 0) + 1
            return earlier_node
        _item_nodes[identity] = node
        return node

    __iter__ = None  # Iteration through `__getitem__` would never end.

    def __bool__(self) -> NoReturn:
        raise TypeError(f"{self!r} has no truth value; {_BRANCH_REMEDY}")

    def __format__(self, format_spec: str) -> NoReturn:
        """A path such as `f"{node}.tif"` would be the same for every call of the task."""
        raise TypeError(
            f"{self!r} has no value to format until it has run; pass it to a task that formats "
            "the value, or print the node itself with !r"
        )

    def __eq__(self, other: object) -> bool:
        """Nodes compare by identity. A comparison with data would always be false."""
        if isinstance(other, _DATA_TYPES):
            raise TypeError(f"{self!r} cannot be compared with {other!r:.80}; {_BRANCH_REMEDY}")
        return self is other

    __hash__ = object.__hash__

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __reduce__(self) -> NoReturn:
        # Separately pickled nodes would each run their own copy of a shared ancestor.
        raise GraphError(f"{self!r} cannot be pickled; build the graph where it is submitted")


class ItemNode(Node[Any]):
    """`node[key]` with a literal key, which its readers can take themselves.

    An exchange has millions, and most of their cost is that of the garbage collector. So each is
    one object, and what all have in common is in the class.
    """

    __slots__ = ("item_key",)
    keyword_names = ()

    def __init__(
        self, container: Node[Any], item_key: object, key_id: int, binding: Binding | None
    ) -> None:
        self.container, self.item_key, self.key_id = container, item_key, key_id
        self.binding = binding
        self.output_roots = None if binding is None else binding.capture.output_roots
        self.key = self.items = None
        self.has_position = True

    @property
    def task(self) -> "Task[..., Any]":  # type: ignore[override]
        return _get_item

    @property
    def arguments(self) -> tuple[Any, ...]:  # type: ignore[override]
        return self.container, self.item_key


def create_item_node(container: Node[Any], item_key: object, key: Hashable) -> Node[Any]:
    """Return a new node for a literal `item_key`, with the state and context at submission."""
    key_id = item_key if type(item_key) is int else compute_key_id(item_key)
    assert key_id is not None
    node = ItemNode(container, item_key, key_id, None)
    node.key = key
    if not Node.was_indexed:  # An assignment would discard the interpreter's caches for the class.
        Node.was_indexed = True
    return node


class _ItemTable:
    """The nodes for the literal keys of one node. They share the binding of the first."""

    __slots__ = ("binding", "nodes")

    def __init__(self, container: Node[Any]) -> None:
        Node.was_indexed = True
        binding = _get_item.create_binding(tuple(filter(None, [container.output_roots])))
        # The user's own `__getitem__` may read globals, which each `node[key]` copies anew.
        self.binding = None if has_user_indexing(binding.capture) else binding
        self.nodes: dict[object, Node[Any] | weakref.ref[Node[Any]]] = {}


_IMMUTABLE_TYPES = DEFERRED_TYPES | {pathlib.PosixPath, datetime.date}
NODE_TYPES = frozenset({Node, ItemNode})
# A table holds its further nodes strongly. That is faster, but only the collector frees the cycle.
_MAX_WEAK_ITEM_COUNT = 16
_MAX_SCANNED_TUPLE_LENGTH = 128

_SCALAR_KEY_TYPES = str, bytes, numbers.Real, enum.Enum, datetime.date, types.NoneType
_item_nodes = weakref.WeakValueDictionary[tuple[object, ...], Node[Any]]()
# How often `node[key]` has returned an existing node. Earlier releases created another for some.
item_repeat_counts = weakref.WeakKeyDictionary[Node[Any], int]()
copied_keys = weakref.WeakKeyDictionary[Node[Any], ItemKey]()  # A node has only a pickle of it.
_get_output_roots = operator.attrgetter("output_roots")


class _BindingCache(UntrackedState):
    binding: Binding | None = None

    def __init__(self) -> None:
        # The argument counts and keyword names that fit the function's signature.
        self.valid_calls: set[tuple[int, tuple[str, ...]]] = set()


class Task(Generic[P, R_co]):
    """A function and its options. Calling a task calls the function in this process."""

    def __init__(self, function: Callable[P, R_co], task_options: TaskOptions) -> None:
        functools.update_wrapper(self, function, updated=())
        self.function = function
        self._cache = _BindingCache()
        register_autoreload_rule(Task)
        self.task_options = task_options
        self.name = convert_to_exact_str(task_options.name or _get_function_name(function))

    def __call__(self, /, *args: P.args, **kwargs: P.kwargs) -> R_co:
        return self.function(*args, **kwargs)

    @overload
    def __get__(self, instance: None, owner: type | None = None) -> Self: ...
    @overload
    def __get__(self, instance: object, owner: type | None = None) -> "Task[..., R_co]": ...
    def __get__(self, instance: object, owner: type | None = None) -> "Task[..., R_co]":
        """Bind a decorated method to `instance`, as Python binds the plain function."""
        if instance is None or not inspect.isfunction(self.function):
            return self
        return Task(types.MethodType(self.function, instance), self.task_options)

    def bind(self, /, *args: Any, **kwargs: Any) -> Node[R_co]:
        """Return a node that calls the function. Arguments may be, or contain, other nodes.

        The task sees the values that its arguments and globals have now.
        """
        keyword_names: tuple[str, ...] = ()
        if kwargs:
            args += tuple(kwargs.values())
            keyword_names = tuple(map(convert_to_exact_str, kwargs))
        if (len(args), keyword_names) not in self._cache.valid_calls:
            self._check_call(len(args), keyword_names)
        if _IMMUTABLE_TYPES.issuperset(map(type, args)):
            return Node(self, args, keyword_names, None, self.create_binding(()))
        if len(args) > 1 and Node.was_indexed:
            args = _select_items(args)
        arguments, root_sets = _capture_arguments(args, {})
        args, binding = _link_copies(args, arguments, self.create_binding(root_sets))
        return Node(self, args, keyword_names, None, binding)

    def map(self, /, *iterables: Iterable[Any], **shared_arguments: Any) -> list[Node[R_co]]:
        """Return `[self.bind(*items, **shared_arguments) for items in zip(*iterables)]`.

        The function, its globals and `shared_arguments` are copied once, at the first item.
        """
        if not iterables:
            raise GraphError(
                f"{self.name}.map requires a positional iterable; each keyword argument is passed "
                "whole to every call"
            )
        if any(isinstance(item, Node) for item in iterables):
            raise GraphError(
                f"{self.name}.map cannot iterate over a node, whose length is unknown until it "
                "has run; call map in a task that takes the node, and return the result"
            )
        if all(isinstance(item, Sized) for item in iterables):
            check_limit("task_count", min(map(operator.length_hint, iterables)), MAX_TASK_COUNT)
        keyword_names = tuple(map(convert_to_exact_str, shared_arguments))
        self._check_call(len(iterables) + len(keyword_names), keyword_names)
        shared_values = tuple(shared_arguments.values())
        shared_copies, shared_roots = _capture_arguments(shared_values, {})
        for argument in shared_copies:
            if type(argument) is ArgumentSnapshot:
                argument.is_repeated = True
        create_binding = functools.cache(self.create_binding)
        # An iterator may change a global after the first item.
        is_current = all(isinstance(item, Collection) for item in iterables)

        @functools.cache
        def link_shared_arguments(binding: Binding) -> tuple[tuple[Any, ...], Binding]:
            return _link_copies(shared_values, shared_copies.copy(), binding)

        nodes: list[Node[R_co]] = []
        for items in itertools.islice(zip(*iterables, strict=False), MAX_TASK_COUNT + 1):
            copies, root_sets = _capture_arguments(items, dict.fromkeys(shared_roots))
            if not (nodes or is_current):
                self.create_binding(root_sets)  # Its imports would make the capture stale.
            binding = create_binding(root_sets)
            if ArgumentSnapshot in map(type, copies) or list in map(type, copies):
                try:
                    arguments, binding = _link_copies(
                        items + shared_values, copies + shared_copies, binding, is_current
                    )
                except StaleCaptureError:
                    nodes.append(self.bind(*items, **shared_arguments))
                    continue
            else:
                arguments, binding = link_shared_arguments(binding)
                arguments = (*copies, *arguments)
            nodes.append(Node(self, arguments, keyword_names, None, binding))
        check_limit("task_count", len(nodes), MAX_TASK_COUNT)
        return nodes

    def _check_call(self, argument_count: int, keyword_names: tuple[str, ...]) -> None:
        check_signature(self.name, self.function, argument_count, keyword_names)
        self._cache.valid_calls.add((argument_count, keyword_names))

    def create_binding(self, root_sets: tuple[RootSet, ...]) -> Binding:
        """Capture the context, and the state that the function and `root_sets` can reach."""
        if excluded_threads:
            return bind_beside_task(functools.partial(self._capture_binding, root_sets))
        return self._capture_binding(root_sets)

    def _capture_binding(self, root_sets: tuple[RootSet, ...]) -> Binding:
        binding = self._cache.binding
        if binding and binding.capture.root_sets == root_sets and binding.capture.is_current():
            capture = binding.capture
        else:
            # Only its decorator is importable from an installed package.
            capture = capture_function(self if is_installed(self) else self.function, root_sets)
        callbacks = local_callbacks["functions"]
        context = (running_task.capture_context or capture_context)()
        if local_callbacks["functions"] is not callbacks:  # The capture must include them.
            return self._capture_binding(root_sets)
        if binding is None or binding.capture is not capture or binding.context is not context:
            binding = self._cache.binding = Binding(self, capture, context)
        return binding

    def options(self, **overrides: Unpack[TaskOptionOverrides]) -> "Task[P, R_co]":
        """Return a task with the same function and with `overrides` applied to its options."""
        return Task(self.function, self.task_options.apply_overrides(overrides))

    def build_concurrency_limit(self) -> ConcurrencyLimit | None:
        """Other options, such as `name`, do not give a function's tasks a second limit."""
        if (max_concurrency := self.task_options.max_concurrency) is None:
            return None
        function = _unwrap_partial(self.function)
        definition = function if hasattr(function, "__qualname__") else type(function)
        name = f"{getattr(definition, '__module__', '')}:{definition.__qualname__}"
        return ConcurrencyLimit(name[-MAX_NAME_LENGTH:], max_concurrency)

    def reduce_by_value(self) -> tuple[Any, ...]:
        return Task, (self.function, self.task_options)

    def __reduce__(self) -> str | tuple[Any, ...]:
        name = get_global_name(self)
        return name[1] if name and name[0] not in SCRIPT_NAMES else self.reduce_by_value()

    def __repr__(self) -> str:
        return f"<Task {self.name}>"


class _TaskDecorator(Protocol):
    def __call__(self, function: Callable[P, R], /) -> Task[P, R]: ...


@overload
def task(function: Callable[P, R], /, **options: Unpack[TaskOptionOverrides]) -> Task[P, R]: ...
@overload
def task(**options: Unpack[TaskOptionOverrides]) -> _TaskDecorator: ...
def task(function: Any = None, /, **options: Unpack[TaskOptionOverrides]) -> Any:
    """Make `function` usable in graphs. Write `@task` or `@task(retries=0)`.

    retries: further attempts after an exception or a timeout (default 2).
    retry_delay: seconds before the first retry; each later one waits twice as long (default 0.1).
    max_concurrency: the most tasks of this function that one run gives to workers at once. It
        implies `checkpoint`.
    timeout: seconds for each attempt (default None, unlimited).
    checkpoint: make the output durable, so that it is never recomputed (default False).
    name: the name in status and errors (default: the function's).
    cpus: the slots that the task occupies, and its thread count (default 1).
    memory: bytes, or a size such as "8GiB", that the task reserves on its worker (default None).
    pool: the pool whose workers run the task (default: its run's).
    resources: the counted resources that the task holds while it runs, such as {"gpu": 1}.
    preemptible: whether a far more urgent task may suspend this one (default True).
    speculative: repeat a stalled attempt on another machine (default: the run's option). Two
        attempts may then run at once, so files must go through `write_atomically`.
    """
    task_options = DEFAULT_OPTIONS.apply_overrides(options)
    if function is None:
        return functools.partial(task, **options)
    if isinstance(function, Task):
        return function.options(**options) if options else function
    if not callable(function):
        raise GraphError(f"{function=!r:.80} is not callable; pass options by keyword")
    if inspect.iscoroutinefunction(function):
        raise GraphError(f"{function=} is async; use a function that calls it with asyncio.run()")
    return Task(function, task_options)


def reduce(function: Callable[[list[Any]], R], nodes: Iterable[Any], arity: int = 8) -> Node[R]:
    """Combine `nodes` in a tree that keeps their order.

    `function` takes a list of at most `arity` values, which may include its own outputs.
    """
    if type(arity) is not int or arity < 2:
        raise GraphError(f"{arity=} must be an int of at least 2")
    if not isinstance(nodes, Iterable):
        raise GraphError(f"{nodes=!r:.80} must be a list or another iterable of nodes")
    combine = task(function)
    level = list(nodes)
    if not level:
        raise GraphError(f"reduce({combine.name}, nodes) requires at least one node")
    while len(level) > arity:
        groups = (level[start : start + arity] for start in range(0, len(level), arity))
        level = [combine.bind(group) if len(group) > 1 else group[0] for group in groups]
    return combine.bind(level)


def _select_items(values: tuple[Any, ...]) -> tuple[Any, ...]:
    """Take an item from its container if that is an argument too, so that they share it."""
    node_ids = {id(value) for value in values if type(value) in NODE_TYPES}
    if len(node_ids) < 2:
        return values

    def select_item(value: Any) -> Any:
        node, keys = value, list[Any]()
        while type(node) in NODE_TYPES and node.task is _get_item:
            node, key = node.arguments
            if type(key) not in (int, str):
                break
            keys.insert(0, key)
            if id(node) in node_ids:
                return Call(select_shared_item, value, node, *keys)
        return value

    return tuple(map(select_item, values))


def _capture_arguments(
    values: tuple[Any, ...], root_sets: dict[Any, None]
) -> tuple[list[Any], tuple[RootSet, ...]]:
    """Return a copy of each value, and `root_sets` with the code that the values refer to."""
    arguments = [
        value if type(value) in _IMMUTABLE_TYPES else _capture_argument(value, root_sets)
        for value in values
    ]
    root_sets.pop(None, None)
    return arguments, tuple(root_sets)


def _link_copies(
    values: tuple[Any, ...], arguments: list[Any], binding: Binding, is_current: bool = True
) -> tuple[tuple[Any, ...], Binding]:
    """Account for what the copies of `values` share with each other and with the function."""
    if ArgumentSnapshot in map(type, arguments):
        capture = link_arguments(values, arguments, binding.capture, is_current)
        if capture is not binding.capture:
            if binding.indexed_binding is None:
                binding.indexed_binding = Binding(binding.task, capture, binding.context)
            binding = binding.indexed_binding
    if len(values) > 1 and len(set(map(id, values))) < len(values):  # One object stays one object.
        copies: dict[int, Any] = {}
        return tuple(map(copies.setdefault, map(id, values), arguments)), binding
    return tuple(arguments), binding


def _capture_argument(value: Any, root_sets: dict[RootSet | None, None]) -> Any:
    """Return an equivalent of `value` that later changes do not affect, and add its code."""
    value_type = type(value)
    if value_type is datetime.datetime and value.tzinfo in (None, datetime.UTC):
        return value  # Another `tzinfo` may be of the user's class.
    if value_type in NODE_TYPES:
        root_sets[value.output_roots] = None
        return value
    if value_type is list and value and NODE_TYPES.issuperset(map(type, value)):
        root_sets.update(dict.fromkeys(map(_get_output_roots, value)))
        return value.copy()
    if (
        value_type is tuple
        and len(value) < _MAX_SCANNED_TUPLE_LENGTH
        and _IMMUTABLE_TYPES.issuperset(map(type, value))
    ):
        return value
    snapshot = snapshot_argument(value)
    for root_set in snapshot.root_sets:
        root_sets[root_set] = None
    return snapshot


def _are_equivalent(first: Binding | None, second: Binding | None) -> bool:
    """An import between two binds gives a new capture and context, with the same effect."""
    return first is second or (
        first is not None
        and second is not None
        and first.capture.data == second.capture.data
        and get_extended_context(first.context) == get_extended_context(second.context)
    )


def _unwrap_partial(function: Any) -> Any:
    while isinstance(function, functools.partial):
        function = function.func
    return function


def _get_function_name(function: Any) -> str:
    function = _unwrap_partial(function)
    name = str(getattr(function, "__name__", type(function).__name__))
    return name.encode(errors="backslashreplace").decode()[:MAX_NAME_LENGTH]


_get_item: Task[..., Any] = task(operator.getitem, retries=0)
