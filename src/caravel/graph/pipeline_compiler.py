"""Compiles a pipeline's function to a plan of one task, to which the store adds the arguments."""

import dataclasses
import functools
import inspect
from collections.abc import Callable, Mapping
from typing import Any

from caravel.graph.compiler import CompiledGraph, compile_outputs
from caravel.graph.nodes import Node, Task, task
from caravel.graph.pipeline_function import call_pipeline_function
from caravel.graph.sent_generators import SentGenerators
from caravel.protocol.errors import GraphError
from caravel.protocol.pipeline_messages import PipelineSignature


class _RepeatedGenerators(SentGenerators):
    """Every run has a copy of the function's generators, and would draw the same numbers."""

    def add_generator(self, node: Node[Any], generator: object, state_key: int) -> bool:
        return True


def compile_pipeline(
    build_graph: Callable[..., Any], environment_variables: Mapping[str, str] | None
) -> tuple[CompiledGraph, PipelineSignature]:
    if not callable(build_graph):
        raise GraphError(f"{build_graph=!r:.80} must be a function that returns a graph")
    builder = task(build_graph)
    signature = _read_signature(builder.name, builder.function)
    options = builder.task_options.apply_overrides({"name": builder.name})
    function = functools.partial(call_pipeline_function, builder.function)
    node = Task(function, options).bind()
    graph = compile_outputs(node, environment_variables, sent_generators=_RepeatedGenerators())
    # An inline blob would be in each snapshot, and in the log entry and the record of each run.
    plan, blobs = graph.plan, dict(graph.stored_blobs)
    for blob_id in sorted(plan.inline_blobs.keys() - {plan.templates[0].literal_list_id}):
        blobs[blob_id] = plan.inline_blobs.pop(blob_id)
    plan.stored_blob_ids = list(blobs)
    return dataclasses.replace(graph, stored_blobs=blobs, recompile=None), signature


def _read_signature(name: str, function: Callable[..., Any]) -> PipelineSignature:
    try:
        parameters = inspect.signature(function).parameters.values()
    except (TypeError, ValueError) as error:
        raise GraphError(f"cannot read the parameters of {name}: {error}") from None
    for item in parameters:
        if item.kind is item.POSITIONAL_ONLY and item.default is item.empty:
            raise GraphError(
                f"the parameter {item.name} of {name} is positional-only, and a pipeline gets its "
                "arguments by name"
            )
    named = [x for x in parameters if x.kind in (x.POSITIONAL_OR_KEYWORD, x.KEYWORD_ONLY)]
    return PipelineSignature(
        tuple(item.name for item in named),
        tuple(item.name for item in named if item.default is item.empty),
        any(item.kind is item.VAR_KEYWORD for item in parameters),
    )
