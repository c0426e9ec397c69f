"""The user's top-level code that belongs to no module's file and no notebook cell."""

import ast
import contextlib
import os
import shlex
import sys
import threading
import types
from collections.abc import Iterator
from typing import Any

from caravel.serialization.context.user_code import is_user_file, iterate_frames
from caravel.serialization.modules.locations import get_namespace, get_registered_name
from caravel.serialization.task_state.thread_frames import get_thread_frames

_PROMPT_NAMES = "<stdin", "<console", "<python-input"
_EXECUTING_NAMES = frozenset({"exec", "run_path"})
_EXECUTING_MAGIC_NAMES = frozenset({"capture", "debug", "memit", "prun", "time", "timeit"})

_executed_code: dict[types.CodeType, None] = {}


def list_executed_code() -> list[types.CodeType]:
    """Return the top levels that were running at a bind, and the statements of Python's prompt."""
    main_frame = get_thread_frames().get(threading.main_thread().ident or 0)
    for frame in (*iterate_frames(main_frame), *iterate_frames(sys._getframe(1))):
        code, namespace = frame.f_code, frame.f_globals
        if code.co_name != "<module>" or "_ih" in namespace or not is_user_file(code.co_filename):
            continue
        is_command = frame.f_back is None and code.co_filename == "<string>"
        is_file = get_registered_name(namespace) and namespace.get("__spec__") is not None
        if namespace.get("__name__", "__main__") in ("__main__", "<run_path>") and not (
            is_command or is_file
        ):
            _executed_code[code] = None
    return list(_executed_code)


def count_executed_code() -> int:
    return len(_executed_code)


def _record_statement(event: str, arguments: tuple[Any, ...]) -> None:
    if event == "exec" and getattr(arguments[0], "co_filename", "").startswith(_PROMPT_NAMES):
        _executed_code[arguments[0]] = None


def _list_prompt_history() -> list[str]:
    """The prompt of Python 3.13 has its own history, but only on a terminal."""
    wrapper = get_namespace(sys.modules.get("_pyrepl.readline")).get("_wrapper")
    readline: Any = wrapper if getattr(wrapper, "reader", None) else sys.modules.get("readline")
    length = readline.get_current_history_length() if readline else 0
    return [(readline.get_history_item(index + 1) or "").strip() for index in range(length)]


def list_run_files() -> list[str]:
    """Return the files of IPython's `%run`, except those of `%run -i`."""
    get_shell = get_namespace(sys.modules.get("__main__")).get("get_ipython")
    return list(getattr(get_shell and get_shell(), "_main_mod_cache", ()))


def list_executed_names(tree: ast.Module) -> list[str]:
    """Return the variables from which `tree` computes the code for `exec` or `runpy`."""
    return [
        item.id
        for node in ast.walk(tree)
        if isinstance(node, ast.Call) and _get_function_name(node) in _EXECUTING_NAMES and node.args
        for item in ast.walk(node.args[0])
        if isinstance(item, ast.Name)
    ]


def _get_function_name(call: ast.Call) -> str | None:
    return getattr(call.func, "attr", None) or getattr(call.func, "id", None)


def iterate_embedded_code(tree: ast.Module) -> Iterator[tuple[str, str]]:
    """Yield `(path, "")` or `("", text)` for what `tree` passes to `exec`, `runpy` or a magic."""
    for node in ast.walk(tree):
        if not isinstance(node, ast.Call):
            continue
        name = _get_function_name(node)
        if name in _EXECUTING_NAMES and node.args:
            for item in ast.walk(node.args[0]):
                if isinstance(item, ast.Constant) and type(text := item.value) is str:
                    yield (text, "") if os.path.isfile(text) else ("", text)
        elif name in ("run_line_magic", "run_cell_magic"):
            yield from _iterate_magic_code([getattr(item, "value", None) for item in node.args])


def _iterate_magic_code(arguments: list[Any]) -> Iterator[tuple[str, str]]:
    match arguments:
        case ["run", str(line)]:
            with contextlib.suppress(ValueError):  # A quotation is not closed.
                names = (name for item in shlex.split(line) for name in (item, f"{item}.py"))
                if path := next(filter(os.path.isfile, names), None):
                    yield path, ""
        case [str(name), *_, str(text)] if name in _EXECUTING_MAGIC_NAMES:
            yield "", transform_cell(text)


def transform_cell(text: str) -> str:
    """Replace IPython's syntax, as its input history does."""
    module = sys.modules.get("IPython.core.inputtransformer2")
    return module.TransformerManager().transform_cell(text) if module else text


_is_prompt = bool(sys.flags.interactive or hasattr(sys, "ps1")) and "IPython" not in sys.modules
prompt_history = _list_prompt_history() if _is_prompt else []
"""The lines from before Caravel's import. Those of earlier processes are among them."""
if _is_prompt:
    sys.addaudithook(_record_statement)  # The prompt keeps no code, and a hook slows `id`.
