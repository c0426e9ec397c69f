"""The task of a registered pipeline. Stored pickles name `call_pipeline_function`."""

from collections.abc import Callable
from typing import Any

from caravel.graph.dask_adapter.collections import refuse_returned_collections


def call_pipeline_function(build_graph: Callable[..., Any], /, **arguments: Any) -> Any:
    outputs = build_graph(**arguments)
    refuse_returned_collections(outputs)
    return outputs
