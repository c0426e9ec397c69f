"""The task of a registered pipeline. Stored pickles name `call_pipeline_function`."""

import sys
from collections.abc import Callable
from typing import Any

from caravel.protocol.errors import GraphError


def call_pipeline_function(build_graph: Callable[..., Any], /, **arguments: Any) -> Any:
    outputs = build_graph(**arguments)
    if "dask" in sys.modules:
        from caravel.graph.dask_adapter.collections import has_collections

        if has_collections(outputs):  # The run would complete without having computed it.
            raise GraphError(
                "a pipeline's function has returned a Dask collection; return nodes of tasks, "
                "and call compute() inside a task"
            )
    return outputs
