"""The nodes that stand for the outputs of earlier runs."""

import dataclasses
from collections.abc import Callable, Iterable, Sequence
from typing import Any, NoReturn

from caravel.graph.nodes import Binding, Node, task
from caravel.protocol.errors import GraphError
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.serialization.task_state.capture import intern_roots


@dataclasses.dataclass(frozen=True, slots=True)
class OutputSource:
    output: ImportedOutput
    download_data: Callable[[], bytes]  # For `run_sequential`.


@task(retries=0)
def get_output(run_id: str, task_index: int) -> NoReturn:
    """The submission commits these tasks, so they execute only in a graph that a task returns."""
    raise GraphError(
        f"a task returned a node of get_output ({run_id=}, {task_index=}); call get_output in "
        "the client, and pass that node to the task as an argument"
    )


def create_output_nodes(sources: Iterable[OutputSource], classes: list[type]) -> list[Node[Any]]:
    """The outputs may have instances of `classes`, which are therefore sent with their readers."""
    binding = get_output.create_binding(tuple(filter(None, [intern_roots(classes)])))
    nodes: list[Node[Any]] = []
    for source in sources:
        arguments = source.output.run_id, source.output.reference.task_index
        nodes.append(Node(get_output, arguments, binding=binding))
        nodes[-1].source = source
    return nodes


def find_output_sources(
    nodes: Sequence[Node[Any]], distinct_bindings: Iterable[Binding]
) -> dict[int, OutputSource]:
    if all(binding.task is not get_output for binding in distinct_bindings):
        return {}
    return {index: node.source for index, node in enumerate(nodes) if node.task is get_output}
