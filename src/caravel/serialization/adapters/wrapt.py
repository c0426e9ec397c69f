"""wrapt: decorated functions."""

import operator
import pkgutil
from typing import Any

from caravel.serialization.adapters.interface import LibraryAdapter
from caravel.serialization.task_state.state_reducers import Call


def _reduce_function_wrapper(wrapper: Any) -> Any:
    constructor = Call(pkgutil.resolve_name, "wrapt:FunctionWrapper")
    arguments = wrapper.__wrapped__, wrapper._self_wrapper, wrapper._self_enabled
    return operator.call, (constructor, *arguments)


ADAPTER = LibraryAdapter(
    state_reducers={"FunctionWrapper": _reduce_function_wrapper},
)
