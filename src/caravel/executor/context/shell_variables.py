"""Refuses a shell command that expands a variable which the client has, but the shell would lack.

See journal/bugs/K33-native-code-reads-unsent-variable.md.
"""

import contextlib
import functools
import os
import posix
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from typing import Any

from caravel.protocol.errors import SerializationError
from caravel.serialization.context.observed_environ import get_process_variables
from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.context.variable_copies import PrivateVariable

_MAX_SCRIPT_SIZE = 2**20
_SHELL_NAME = re.compile(r"(.*/)?(ba|da|k|z)?sh|source|\.")
_SHEBANG = re.compile(r"#!.*\b(ba|da|k|z)?sh\b")
_COMMENT = re.compile(r"(?m)(^|\s)#.*")
_EXPANSION = re.compile(r"(?<!\\)\$\{?([A-Za-z_]\w*)")
_SIMPLE_COMMAND = re.compile(r"[^;&|()`\n]+")
_WORD = re.compile(r"""[^\s"']+""")


def guard_shell_commands(list_missing_names: Callable[[], Set[str]]) -> None:
    """An audit hook would slow each task, so this wraps the functions that start a command."""
    initialize_process, run_shell = subprocess.Popen.__init__, os.system

    @functools.wraps(initialize_process)
    def initialize_checked_process(process: Any, args: Any, *rest: Any, **options: Any) -> None:
        is_string = isinstance(args, str | bytes | os.PathLike)
        words = [args] if is_string else (args := list(args))
        command = ["sh", "-c", *words] if options.get("shell") else words
        _check_command(command, options.get("cwd"), options.get("env"), list_missing_names)
        initialize_process(process, args, *rest, **options)

    @functools.wraps(run_shell)
    def run_checked_shell(command: Any) -> int:
        _check_command(["sh", "-c", command], None, None, list_missing_names)
        return run_shell(command)

    subprocess.Popen.__init__ = initialize_checked_process  # type: ignore[method-assign,assignment]
    vars(os)["system"] = vars(posix)["system"] = run_checked_shell  # A pickle names `posix`.


def _check_command(
    command: Sequence[Any],
    directory: Any,
    variables: Mapping[Any, Any] | None,
    list_missing_names: Callable[[], Set[str]],
) -> None:
    words = [os.fsdecode(word) for word in command]
    text = "\n".join(_iterate_shell_texts(words, os.fsdecode(directory or ""), set()))
    if not (names := set(_EXPANSION.findall(text))):
        return
    if variables is not None and variables is not os.environ:
        passed_names = set(map(os.fsdecode, variables))
        if not passed_names >= get_process_variables().keys():
            return  # It is no copy of the environment, so the direct call passes the same names.
        names -= passed_names
    for name in sorted(names & list_missing_names()):
        assignment = rf"\b{name}=(?![^\n;]*\$\{{?{name}\b)|\b(for|read) [-\w ]*\b{name}\b"
        if not re.search(assignment, text):
            PrivateVariable(name).raise_error()


def _iterate_shell_texts(words: list[str], directory: str, seen_paths: set[str]) -> Iterator[str]:
    """Yield the shell code that the command `words` runs, with that of the user's scripts."""
    if not words:
        return
    if not _SHELL_NAME.fullmatch(words[0]):
        text = _read_script(words[0], directory, seen_paths, needs_shebang=True)
    elif not (operands := [word for word in words[1:] if not word.startswith("-")]):
        return
    elif any(re.fullmatch(r"-[a-z]*c", word) for word in words[: words.index(operands[0], 1)]):
        text = operands[0]
    else:
        text = _read_script(operands[0], directory, seen_paths, needs_shebang=False)
    yield (text := _COMMENT.sub("", text))
    for command in _SIMPLE_COMMAND.findall(text):
        yield from _iterate_shell_texts(_WORD.findall(command), directory, seen_paths)


def _read_script(name: str, directory: str, seen_paths: set[str], needs_shebang: bool) -> str:
    # The command itself reports a file that is missing or unreadable.
    with contextlib.suppress(OSError, ValueError, SerializationError):
        is_searched = needs_shebang and os.sep not in name
        path = shutil.which(name) if is_searched else os.path.join(directory, name)
        if path and path not in seen_paths and os.path.isfile(path):
            seen_paths.add(path)
            with open(path, errors="replace") as file:
                first_line = file.readline(256)
                is_script = not needs_shebang or _SHEBANG.match(first_line)
                if is_script and is_user_file(os.path.abspath(path)):
                    return first_line + file.read(_MAX_SCRIPT_SIZE)
    return ""
