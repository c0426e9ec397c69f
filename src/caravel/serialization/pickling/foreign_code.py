"""Replaces the bytecode of another Python version, whose execution would crash this process."""

import contextvars
import sys
import types

PYTHON_MINOR_VERSION = f"{sys.version_info.major}.{sys.version_info.minor}"

# While the outputs of a run of another Python version load, that version.
foreign_version = contextvars.ContextVar("foreign_version", default="")


def create_refusing_code(qualified_name: str, cell_count: int) -> types.CodeType:
    """Return the code of a function that raises. Its closure has `cell_count` cells."""
    version = foreign_version.get()
    message = (
        f"{qualified_name} is bytecode of Python {version}, and cannot run on Python "
        f"{PYTHON_MINOR_VERSION}; read the run with Python {version}, or define its classes in "
        "the reading script"
    )
    names = "".join(f"cell_{index}, " for index in range(cell_count))
    source = f"""def create_closure({names}):
        def refuse_call(*args, **kwargs):
            [{names}]
            raise RuntimeError({message!r})
    """
    code = compile(source, "<foreign code>", "exec")
    for _ in range(2):
        code = next(item for item in code.co_consts if type(item) is types.CodeType)
    return code
