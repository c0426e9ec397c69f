"""The nodes that stand for the outputs of earlier runs."""

import functools
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NoReturn, TypeVar

import msgspec

from caravel.graph.nodes import Binding, Node, task
from caravel.protocol.errors import GraphError
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.serialization.task_state.capture import intern_roots
from caravel.serialization.task_state.class_state import assign_class_tokens
from caravel.serialization.task_state.references import Root
from caravel.serialization.task_state.state_reducers import Call
from caravel.serialization.user_classes.classes import is_imported_class, register_class

T = TypeVar("T")


class OutputSource(msgspec.Struct, frozen=True):
    output: ImportedOutput
    download_data: Callable[[], bytes]  # For `run_sequential`.


@task(retries=0)
def get_output(run_id: str, task_index: int) -> NoReturn:
    """The submission commits these tasks, so they execute only in a graph that a task returns."""
    raise GraphError(
        f"a task returned a node of get_output ({run_id=}, {task_index=}); call get_output in "
        "the client, and pass that node to the task as an argument"
    )


def rename_classes(class_tokens: object, value: T) -> T:
    """The load of `class_tokens` has selected the classes of `value`."""
    return value


def create_output_nodes(
    sources: Iterable[OutputSource], copied_classes: dict[str, type], local_roots: Iterable[Root]
) -> list[Node[Any]]:
    """The outputs may refer to the classes and roots, so those are sent with their readers."""
    roots = intern_roots([*copied_classes.values(), *local_roots])
    binding = get_output.create_binding(tuple(filter(None, [roots])))
    nodes: list[Node[Any]] = []
    for source in sources:
        arguments = source.output.run_id, source.output.reference.task_index
        nodes.append(Node(get_output, arguments, binding=binding))
        nodes[-1].source = source
    # A class has another token here if this process has read an equally named one of another run,
    # or if it is the script's own, and the run had another Python version.
    if any(
        (is_imported_class(cls) or cls.__module__ == "__main__") and register_class(cls) != token
        for token, cls in copied_classes.items()
    ):
        function = functools.partial(rename_classes, Call(assign_class_tokens, copied_classes))
        return task(function).map(nodes)
    return nodes


def find_output_sources(
    nodes: Sequence[Node[Any]], distinct_bindings: Iterable[Binding]
) -> dict[int, OutputSource]:
    if all(binding.task is not get_output for binding in distinct_bindings):
        return {}
    return {index: node.source for index, node in enumerate(nodes) if node.task is get_output}
