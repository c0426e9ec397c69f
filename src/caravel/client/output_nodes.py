"""Builds the nodes of `Run.get_output`."""

import asyncio
import contextlib
import functools
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from caravel.client.earlier_outputs import find_unlisted_paths
from caravel.client.results import build_run_failed_error
from caravel.client.router import REQUEST_TIMEOUT_S, ShardRouter
from caravel.client.trust import ValueLoader, create_value_loader, require_readable_output
from caravel.graph.metadata import (
    list_run_code,
    load_result_shape,
    map_leaves,
)
from caravel.graph.nodes import Node
from caravel.graph.returned_graphs import bind_result
from caravel.graph.run_outputs import OutputSource, create_output_nodes
from caravel.protocol.client_messages import RunResult, WatchRun
from caravel.protocol.errors import ClusterUnavailableError, RunStateError, UnknownKeyError
from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.run_data_limits import MIN_OUTPUT_COPY_SIZE_PER_S
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.serialization.modules.code_paths import GlobalPath


class OutputNodes:
    """One node for each output of a final run."""

    def __init__(self, router: ShardRouter, result: RunResult) -> None:
        run_id, status = result.info.id, result.info.status
        if not status.is_final:
            raise RunStateError(f"{run_id=} is {status}; call wait() before get_output()")
        self._router = router
        self._result = result
        self._references = {item.task_index: item for item in result.outputs}
        self._loader = create_value_loader(router, result.info)
        self._unlisted_paths: list[GlobalPath] = []

    async def read_unlisted_code(self) -> None:
        if self._loader.is_trusted:  # Otherwise the outputs must be plain data.
            self._unlisted_paths = await find_unlisted_paths(self._router, self._result)

    @functools.cached_property
    def _shape(self) -> Any:
        metadata = self._loader.restrict_metadata(self._result.metadata)
        return load_result_shape(metadata, self._loader.load_value)

    @functools.cached_property
    def _nodes(self) -> dict[int, Node[Any]]:
        """Binding captures the context of the calling thread, so it waits for `get_node`."""
        router, result, run_id = self._router, self._result, self._result.info.id
        classes, roots = list_run_code(self._loader.restrict_metadata(result.metadata))
        roots += self._unlisted_paths
        outputs = {
            item.task_index: ImportedOutput(
                run_id, item, result.read_tokens.get(item.task_index, b"")
            )
            for item in result.outputs
        }
        sources = [
            OutputSource(
                output, functools.partial(_download_safe_output, router, self._loader, output)
            )
            for output in outputs.values()
        ]
        return dict(zip(outputs, create_output_nodes(sources, classes, roots), strict=True))

    def get_node(self, path: tuple[Any, ...]) -> Node[Any]:
        shape, keys = self._shape, list(path)
        while keys and not isinstance(shape, int):
            try:
                if isinstance(shape, dict) and keys[0] not in shape:  # It may be a `defaultdict`.
                    raise KeyError
                shape = shape[keys[0]]
            except (LookupError, TypeError):
                raise UnknownKeyError(
                    f"the result of run {self._result.info.id} has no item at {path=!r:.200}: "
                    f"{keys[0]!r:.80} is not in a {type(shape).__name__} of length {len(shape)}"
                ) from None
            del keys[0]
        node = bind_result(map_leaves(self._get_task_node, shape))
        return functools.reduce(Node.__getitem__, keys, node)

    def _get_task_node(self, task_index: int) -> Node[Any]:
        if task_index not in self._nodes and (failure := self._result.info.failure):
            raise build_run_failed_error(self._result, [failure], self._loader)
        require_readable_output(self._result.info.id, self._references[task_index])
        return self._nodes[task_index]


def _download_safe_output(
    router: ShardRouter, loader: ValueLoader, output: ImportedOutput
) -> bytes:
    """Its caller loads the data without restrictions."""
    data = _download_output(router, output)
    loader.check_value(data)
    return data


def _download_output(router: ShardRouter, output: ImportedOutput) -> bytes:
    """It has its own thread and connection, since the caller may block the client's event loop."""
    reference = output.reference

    async def read_blob() -> bytes:
        run_id, token = output.run_id, output.read_token
        request = WatchRun(run_id, timeout_s=0.0, include_outputs=False)
        timeout_s = REQUEST_TIMEOUT_S + reference.size / MIN_OUTPUT_COPY_SIZE_PER_S
        with contextlib.closing(router.create_copy()) as copy:
            # Another run may hold a deleted run's blob. Replicas serve it without a leader.
            with contextlib.suppress(ClusterUnavailableError):
                await copy.call(get_shard_index(run_id), request, RunResult, REQUEST_TIMEOUT_S)
            async with copy.interrupt_on_deletion(run_id):
                blob_id = reference.get_blob_id(run_id)
                return bytes(
                    await copy.blob_client.read_blob(run_id, blob_id, timeout_s, read_token=token)
                )

    if reference.inline_data is not None:
        return reference.inline_data
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(asyncio.run, read_blob()).result()
