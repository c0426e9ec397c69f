"""Refuses to copy an object with a finalizer, which would then run for each copy.

It could delete the files that another copy uses, and no analysis can tell whether it will. So the
class must declare that copies are safe. Stored pickles call `create_copy` by name.
"""

import functools
import os
import pathlib
import shutil
import tempfile
import types
import weakref
from collections.abc import Callable, Iterable
from typing import Any, NoReturn, TypeVar

from caravel.protocol.errors import SerializationError
from caravel.protocol.stored_names import keep_stored_names
from caravel.serialization.adapters.registry import get_adapter
from caravel.serialization.arguments.running_task import running_task
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.finalization import deletion_guard
from caravel.serialization.finalization.copy_policy import copy_policy
from caravel.serialization.finalization.deletion_guard import has_finalizer
from caravel.serialization.task_state.live_state import active
from caravel.serialization.user_classes.classes import get_package_name

_T = TypeVar("_T")

_DECLARATION_NAME = "__caravel_copyable__"
# By package and class name, whether `__del__` writes and deletes nothing, given the attributes.
_COPY_CONDITIONS: dict[tuple[str, str], Callable[[dict[str, Any]], bool]] = {
    ("subprocess", "Popen"): lambda attributes: attributes.get("returncode") is not None,
    ("wave", "Wave_read"): lambda _: True,
    ("zipfile", "ZipFile"): lambda attributes: attributes.get("mode") == "r",
}
_TEMPORARY_FILE_CLOSER = vars(tempfile)["_TemporaryFileCloser"]
_DELETION_FUNCTIONS: tuple[object, ...] = (
    *(os.remove, os.removedirs, os.rmdir, os.unlink, shutil.rmtree),
    *(pathlib.Path.rmdir, pathlib.Path.unlink, tempfile.TemporaryDirectory.cleanup),
    vars(tempfile.TemporaryDirectory)["_cleanup"].__func__,
)


def _is_copyable(cls: type) -> bool:
    """A declaration does not cover the `__del__` of a subclass."""
    for base in cls.__mro__:
        if _DECLARATION_NAME in vars(base):
            return vars(base)[_DECLARATION_NAME] is True
        if "__del__" in vars(base):
            return get_adapter(base.__module__).copy_conditions.get(base.__name__, False) is None
    return False


def has_refused_finalizer(cls: type) -> bool:
    return has_finalizer(cls) and copy_policy.is_refusing and not _is_copyable(cls)


def require_copyable(value: object) -> None:
    cls: type = type(value)
    if has_refused_finalizer(cls) and not _meets_copy_condition(value):
        _refuse_finalizer(cls, f"{cls.__name__}.__del__ would run for each copy")


def _meets_copy_condition(value: object) -> bool:
    base = next(base for base in type(value).__mro__ if "__del__" in vars(base))
    condition = _COPY_CONDITIONS.get((get_package_name(base), base.__name__))
    condition = condition or get_adapter(base.__module__).copy_conditions.get(base.__name__)
    return condition is not None and condition(vars(value))


def _refuse_finalizer(cls: type, problem: str) -> NoReturn:
    raise SerializationError(
        f"{problem}, and could delete files that another copy uses; pass the path or the data "
        f"instead of the object, or set {cls.__name__}.{_DECLARATION_NAME} = True if that is safe"
    )


def guard_finalizers(value: object, reduction: Any, protocol: int) -> Any:
    """Return the reduction to use. `reduction` may be `NotImplemented`."""
    cls: type = type(value)
    if not has_finalizer(cls) and not weakref.getweakrefcount(value):
        return reduction
    is_in_task = running_task.run_id is not None or active.state is not None
    if not copy_policy.is_refusing:
        if is_in_task:
            deletion_guard.guard_original(value)
        return deletion_guard.wrap_reduction(value, reduction, protocol, create_copy)
    if cls is _TEMPORARY_FILE_CLOSER:  # Only the original `NamedTemporaryFile` deletes.
        return object.__new__, (cls,), vars(value) | {"delete": False}
    require_copyable(value)
    if is_in_task and not _is_copyable(cls):
        _detach_deletions(value)
    return reduction


def _detach_deletions(value: object) -> None:
    """A copy has no `weakref.finalize`. That of `value` runs while the copy is still in use."""
    deletions = []
    for reference in weakref.getweakrefs(value):
        finalizer = reference.__callback__ if type(reference) is weakref.ref else None
        if type(finalizer) is not weakref.finalize or not (call := finalizer.peek()):
            continue
        function, operands = _unwrap_call(*call[1:])
        if any(function is item for item in _DELETION_FUNCTIONS):
            deletions.append(finalizer)
        elif (
            type(function) is types.FunctionType and is_user_file(function.__code__.co_filename)
        ) or any(isinstance(item, str | os.PathLike) and os.path.exists(item) for item in operands):
            cls, name = type(value), getattr(function, "__name__", type(function).__name__)
            _refuse_finalizer(
                cls, f"weakref.finalize calls {name} when the task drops its {cls.__name__}"
            )
    for finalizer in deletions:
        finalizer.detach()


def _unwrap_call(
    function: Any, args: tuple[Any, ...], kwargs: dict[str, Any]
) -> tuple[Any, list[object]]:
    operands = [*args, *kwargs.values()]
    while type(function) is functools.partial:
        operands += *function.args, *function.keywords.values()
        function = function.func
    if type(function) is types.MethodType:
        return function.__func__, [*operands, function.__self__]
    return function, operands


def guard_copy(value: _T, paths: Iterable[Any] = ()) -> _T:
    """`value` is a new and still empty copy. Only a pickle of an earlier release needs a guard."""
    cls: type = type(value)
    if has_finalizer(cls) and not _is_copyable(cls):
        deletion_guard.add_copy(value, paths)
    return value


def create_copy(constructor: Callable[..., Any], arguments: tuple[Any, ...], *paths: Any) -> Any:
    return guard_copy(constructor(*arguments), paths)


keep_stored_names(__name__)
