"""Identifies by token the classes that workers cannot import: those of scripts and local modules.

A function's state carries their definitions, and arguments and outputs carry only tokens. So an
output's bytes do not depend on the state of a class. The exception is a class that a task defines
for its returned graph: readers outside that graph lack it, so outputs carry its definition too.
"""

import contextlib
import contextvars
import enum
import functools
import io
import itertools
import pickle
import pkgutil
import sys
import threading
import types
import uuid
import weakref
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.generated_classes import normalize_code
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.modules.locations import (
    USER_KINDS,
    ModuleKind,
    get_module_kind,
    get_namespace,
)

HEAP_TYPE_FLAG = 1 << 9
TASK_TOKEN_SUFFIX = "-task"
_NATIVE_TYPE_FLAGS = 1 << 7 | 1 << 8  # Py_TPFLAGS_DISALLOW_INSTANTIATION and _IMMUTABLETYPE.

_tokens_by_class: weakref.WeakKeyDictionary[type, str] = weakref.WeakKeyDictionary()
_classes_by_token: weakref.WeakValueDictionary[str, type] = weakref.WeakValueDictionary()
_copied_classes = weakref.WeakSet[type]()  # Those that an executor has created from definitions.
_imported_classes = weakref.WeakSet[type]()  # Those that a reader of results has created.
setup_classes = weakref.WeakSet[type]()  # Those that an executor's setup functions have defined.
# The copied classes, by the arguments of `copy_class` that are strings.
_copies = weakref.WeakValueDictionary[tuple[str, str, str], type]()
class_structures = weakref.WeakKeyDictionary[type, str]()  # See `record_class_structure`.
# By token, the classes of the running function and of the setup functions.
active_classes: dict[str, type] = {}
# While the outputs of a run load in a client, it returns that run's class for a token.
run_class_resolver = contextvars.ContextVar[Callable[[str], type | None] | None](
    "run_class_resolver", default=None
)
_registration_lock = threading.Lock()
# The classes that were created from outputs. Each keeps its token in later outputs and graphs.
loaded_class_tokens = weakref.WeakKeyDictionary[type, str]()
# Their digests before user code ran. A changed class gets a new token in an output.
loaded_class_digests = weakref.WeakKeyDictionary[type, str]()


def describe_class_layout(cls: type) -> str:
    """Return what two classes must have in common to load each other's instances."""
    members = cls.__members__.items() if issubclass(cls, enum.Enum) else ()
    layout = [
        [base.__name__ for base in cls.__bases__],
        [
            (name, item.value if isinstance(item, int | str | float) else None)
            for name, item in members
        ],
        *(list(vars(cls).get(name, ())) for name in ("__dataclass_fields__", "__match_args__")),
    ]
    return repr(list(filter(None, layout)))


def register_class(cls: type) -> str:
    """Return the token that resolves to `cls` here. Equal programs give equal tokens."""
    if running_task.run_id is not None and cls not in _tokens_by_class:
        # Other executors run the same definition with other closures, so the token must be unique.
        unique_token = f"{cls.__name__}-{uuid.uuid4().hex}{TASK_TOKEN_SUFFIX}"
        task_token = _tokens_by_class.setdefault(cls, loaded_class_tokens.get(cls, unique_token))
        running_task.defined_classes[task_token] = cls
    if (token := _tokens_by_class.get(cls)) is not None:
        if token not in _classes_by_token and cls not in _copied_classes:
            _classes_by_token[token] = running_task.defined_classes[token] = cls
        return token
    methods = [
        (name, *_describe_code(normalize_code(item.__code__)))
        for name, item in vars(cls).items()
        if type(item) is types.FunctionType
    ]
    definition = repr((cls.__qualname__, describe_class_layout(cls), methods))
    is_local = get_module_kind(cls.__module__) is ModuleKind.LOCAL
    class_name = f"{cls.__module__}:{cls.__qualname__}" if is_local else cls.__name__
    prefix = f"{class_name}-{compute_digest(definition.encode()).hex()[:16]}"
    with _registration_lock:
        tokens = (f"{prefix}-{index}" for index in itertools.count())
        token = next(x for x in tokens if x not in _classes_by_token and x not in active_classes)
        _classes_by_token[token] = cls
        return _tokens_by_class.setdefault(cls, token)


def release_defined_classes() -> None:
    """Make later tasks use copies, as in other executors: an original pickles to other bytes."""
    while running_task.defined_classes:
        token, cls = running_task.defined_classes.popitem()
        if _classes_by_token.get(token) is cls:
            del _classes_by_token[token]


def _describe_code(code: types.CodeType) -> tuple[object, ...]:
    literals = [item for item in code.co_consts if type(item) in (int, float, str)]
    return code.co_code, code.co_names, literals


def is_copied_class(cls: type) -> bool:
    return cls in _copied_classes


def list_copied_classes() -> list[type]:
    return list(_copied_classes)


def get_class_token(cls: type) -> str | None:
    return _tokens_by_class.get(cls)


def get_copied_class_token(cls: type) -> str | None:
    """A task that runs in a client has that client's classes instead of copies."""
    token = _tokens_by_class.get(cls, "")
    return token if cls in _copied_classes or active_classes.get(token) is cls else None


def find_registered_class(token: str) -> type | None:
    return _classes_by_token.get(token)


def is_imported_class(cls: type) -> bool:
    return cls in _imported_classes


def add_imported_class(token: str, cls: type) -> None:
    """If another class has `token`, the first `register_class` gives `cls` a new one."""
    _imported_classes.add(cls)
    with _registration_lock:
        if cls not in _tokens_by_class and _classes_by_token.setdefault(token, cls) is cls:
            _tokens_by_class[cls] = token


def add_copied_classes(classes: dict[str, type]) -> None:
    for token, cls in classes.items():
        _classes_by_token[token], _tokens_by_class[cls] = cls, token
        _copied_classes.add(cls)


def add_setup_class(token: str, cls: object, layout: str) -> None:
    """Make `cls`, which a setup function has defined, stand for the client's class of `token`."""
    if not isinstance(cls, type) or cls in _tokens_by_class or token in _classes_by_token:
        return  # A replay runs in a process that has classes of its own.
    if describe_class_layout(cls) == layout:
        active_classes[token], _tokens_by_class[cls], class_structures[cls] = cls, token, ""
        setup_classes.add(cls)


def copy_class(
    token: str,
    constructor: Callable[..., type],
    arguments: tuple[Any, ...],
    structure: str = "",
    scope: str = "",
) -> type:
    """Return the class of `token`, or create it without attributes. Stored pickles call this.

    A client gives the token of a collected class to the next one, so `structure` must match too.
    Functions with another `scope` get other copies. Releases before 0.5.0 stored neither.
    """
    for cls in (active_classes.get(token), _classes_by_token.get(token)):
        if cls is not None and (not structure or class_structures.get(cls) in (structure, "")):
            return cls
    if (cls := _copies.get((token, structure, scope))) is None:
        cls = _copies[token, structure, scope] = constructor(*arguments)
        _tokens_by_class[cls], class_structures[cls] = token, structure
        _copied_classes.add(cls)
    return cls


def get_task_class_token(cls: type) -> str | None:
    token = _tokens_by_class.get(cls, "")
    return token if token.endswith(TASK_TOKEN_SUFFIX) else None


def create_empty_class(
    metaclass: Any, name: str, bases: tuple[Any, ...], namespace: dict[str, Any]
) -> type:
    """The user's hooks must not see an empty class. Stored pickles call this."""
    library_metaclass = find_library_metaclass(metaclass)
    with contextlib.ExitStack() as stack:
        for base in set().union(*(item.__mro__ for item in types.resolve_bases(bases))):
            if _is_user_class(base) and (hook := vars(base).get("__init_subclass__")):
                type.__delattr__(base, "__init_subclass__")
                stack.callback(type.__setattr__, base, "__init_subclass__", hook)
        if metaclass is not library_metaclass:
            metaclass = functools.partial(library_metaclass.__new__, metaclass)
        return types.new_class(
            name, bases, {"metaclass": metaclass}, lambda body: body.update(namespace)
        )


def find_library_metaclass(metaclass: Any, base: type = type) -> Any:
    """Return the first subclass of `base` in the MRO of `metaclass` that is not the user's."""
    return next(x for x in metaclass.__mro__ if issubclass(x, base) and not _is_user_class(x))


def _is_user_class(cls: type) -> bool:
    return get_module_kind(cls.__module__) in USER_KINDS


def is_native_class(cls: type) -> bool:
    return (
        cls.__flags__ & (HEAP_TYPE_FLAG | _NATIVE_TYPE_FLAGS) != HEAP_TYPE_FLAG
        or getattr(vars(cls).get("__new__"), "__self__", None) is cls
    )


def get_package_name(cls: type) -> str:
    return str(cls.__module__).partition(".")[0]


def is_frozen_dataclass(cls: type) -> bool:
    """Return whether the instances of `cls` are immutable and compare by their fields."""
    options = getattr(cls, "__dataclass_params__", None)
    return options is not None and bool(options.frozen and options.eq)


def has_base_class(cls: type, class_names: frozenset[tuple[str, str]]) -> bool:
    """Like `issubclass` for (package, class) names, so that no package has to be imported."""
    return any((get_package_name(base), base.__name__) in class_names for base in cls.__mro__)


def resolve_class(token: str) -> type:
    if (resolve_run_class := run_class_resolver.get()) is not None:
        cls = resolve_run_class(token)
    elif (cls := active_classes.get(token, _classes_by_token.get(token))) is None:
        cls = next((item for key, item in _copies.items() if key[0] == token), None)
    if cls is None:
        raise SerializationError(
            f"class {token!r} is not defined; read the result in a process that defines it "
            "(another user's shared run does not provide its classes)"
        )
    return cls


def resolve_global_class(token: str) -> type:
    """Prefer the class of that name in an imported module. Stored pickles call this."""
    name = token.rsplit("-", 2)[0]
    module_name, separator, qualified_name = name.partition(":")
    with contextlib.suppress(AttributeError):
        first_name, *names = qualified_name.split(".")
        outer_class = get_namespace(sys.modules.get(module_name)).get(first_name)
        if isinstance(cls := functools.reduce(getattr, names, outer_class), type):
            return cls
    try:
        return resolve_class(token)
    except Exception:  # The run may lack the definition, or this process one of its packages.
        if not separator:
            raise
        return pkgutil.resolve_name(name)  # type: ignore[no-any-return]


def load_classes(definitions: bytes) -> dict[str, type]:
    """Create new classes from the result of `pickler.serialize_classes`."""
    if not definitions:
        return {}
    unpickler = pickle.Unpickler(io.BytesIO(definitions))
    unpickler.load()
    classes: dict[str, type] = unpickler.load()
    return classes


keep_stored_names(__name__)
