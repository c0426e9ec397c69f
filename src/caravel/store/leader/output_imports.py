"""Checks the outputs that a new run takes from other runs, and copies those of other shards."""

import asyncio
import contextlib
import heapq
import hmac
from collections import Counter
from collections.abc import Callable, Iterator

from caravel.protocol import limits, run_data_limits
from caravel.protocol.blob_pins import is_pin_id
from caravel.protocol.errors import (
    ClusterUnavailableError,
    GraphError,
    GraphTooLargeError,
    PermissionDeniedError,
    StaleReceiptsError,
)
from caravel.protocol.identifiers import DIGEST_SIZE, BlobId, get_shard_index, parse_run_id
from caravel.protocol.plan import Plan
from caravel.protocol.ranges import MAX_DURATION_S, MAX_OUTPUT_SIZE
from caravel.protocol.run_data_messages import (
    ImportedOutput,
    ReuseTable,
    RunImports,
    list_stored_imports,
)
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.tasks import BlobReceipt
from caravel.protocol.time_slices import (
    iterate_in_slices,
    pause_if_due,
)
from caravel.store.read_tokens import create_output_token
from caravel.store.runs.task_reports import TokenIssuer
from caravel.store.state import ShardState
from caravel.store_client.blobs.client import BlobClient

_Batch = dict[BlobId, ImportedOutput]


def validate_imports(imports: RunImports, plan: Plan, issue_token: TokenIssuer) -> None:
    """Check that applying `imports` to the valid `plan` can neither fail nor hang."""
    graph, outputs = TaskGraph(plan), imports.reused_outputs | imports.referenced_outputs
    for task_index, output in iterate_in_slices(outputs.items()):
        if not (
            0 <= task_index < plan.task_count
            and all(index in outputs for index in graph.get_inputs(task_index))
            and (output.reference.is_durable or task_index not in graph.output_indices)
        ):
            raise GraphError(f"the imported output of {task_index=} contradicts the plan")
    for output in iterate_in_slices(imports.list_outputs()):
        reference, data = output.reference, output.reference.inline_data
        if not (
            all(
                parse_run_id(item) == item
                for item in {output.run_id, reference.source_run_id or output.run_id}
            )
            and len(reference.digest) == DIGEST_SIZE
            and reference.size < MAX_OUTPUT_SIZE
            and 0 <= output.duration_s <= MAX_DURATION_S
            and (data is None or (len(data) == reference.size and not reference.is_stored))
        ):
            raise GraphError(f"an imported output of run_id={output.run_id} is malformed")
    _check_inline_sizes(graph, outputs, imports.reuse_table)
    for output in (item for item in imports.list_outputs() if item.reference.is_stored):
        pause_if_due()
        blob_id, size = output.reference.get_blob_id(output.run_id), output.reference.size
        if not hmac.compare_digest(
            output.read_token, create_output_token(issue_token, blob_id, size)
        ):
            raise PermissionDeniedError(
                f"an output of run_id={output.run_id} was requested by another user, or has a "
                f"changed {size=}; call get_output on a run of the client that submits"
            )


def _check_inline_sizes(
    graph: TaskGraph, outputs: dict[int, ImportedOutput], table: ReuseTable
) -> None:
    """The inputs of each task that executes, and the run's result, must fit in one frame."""
    sizes = {index: len(item.reference.inline_data or b"") for index, item in outputs.items()}
    input_sizes = Counter[int]()
    for task_index, size in iterate_in_slices(sizes.items()):
        for reader_index in graph.get_successors(task_index) if size else ():
            input_sizes[reader_index] += size * (reader_index not in outputs)
    table_sizes = (len(x.reference.inline_data or b"") for items in table.values() for x in items)
    result_size = sum(sizes.get(index, 0) for index in graph.output_indices)
    result_size += sum(heapq.nlargest(len(graph.output_indices - sizes.keys()), table_sizes))
    inline_size = max(result_size, max(input_sizes.values(), default=0))
    if inline_size > (max_inline_size := limits.MAX_TOTAL_INLINE_OUTPUT_SIZE):
        raise GraphTooLargeError(
            f"one task or the result takes small outputs of earlier runs with {inline_size=}, "
            f"over {max_inline_size=}; combine them in stages, as caravel.reduce does"
        )


class OutputCopier:
    """With a copy, no transaction crosses shards, and only one shard references each pin."""

    def __init__(
        self, shard_index: int, state: ShardState, create_blob_client: Callable[[], BlobClient]
    ) -> None:
        self._shard_index = shard_index
        self._state = state
        self._create_blob_client = create_blob_client
        self._copy_slots = asyncio.Semaphore(run_data_limits.MAX_CONCURRENT_OUTPUT_COPIES)

    async def copy_outputs(self, imports: RunImports) -> dict[BlobId, list[BlobReceipt]]:
        """Store the blobs of `imports` that no run of this shard references."""
        source_ids = self._replace_foreign_pins(imports)
        outputs = list_stored_imports(imports.list_outputs())
        for blob_id in self._state.find_referenced_blobs(list(outputs)):
            del outputs[blob_id]
        for blob_id, output in outputs.items():
            if is_pin_id(blob_id) or get_shard_index(output.run_id) == self._shard_index:
                raise self._state.build_missing_run_error(output.run_id)
        copies = [
            asyncio.create_task(self._copy_batch(item, source_ids))
            for item in _split_outputs(outputs)
        ]
        try:
            results = await asyncio.gather(*copies)
        except ClusterUnavailableError as error:
            raise StaleReceiptsError(f"cannot copy an output of another shard: {error}") from None
        finally:
            for copy in copies:
                copy.cancel()
        return {blob_id: receipts for result in results for blob_id, receipts in result.items()}

    def _replace_foreign_pins(self, imports: RunImports) -> dict[BlobId, BlobId]:
        """Point the references at this shard instead, and return the source of each new blob ID."""
        source_ids = {}
        for output in imports.list_outputs():
            reference = output.reference
            has_pins = reference.blob_shard_index is not None or reference.stripes
            owner_index = get_shard_index(reference.source_run_id or output.run_id)
            if reference.is_stored and has_pins and owner_index != self._shard_index:
                source_id = reference.get_blob_id(output.run_id)
                reference.blob_shard_index, reference.stripes = None, b""
                source_ids[reference.get_blob_id(output.run_id)] = source_id
        return source_ids

    async def _copy_batch(
        self, batch: _Batch, source_ids: dict[BlobId, BlobId]
    ) -> dict[BlobId, list[BlobReceipt]]:
        size = sum(output.reference.size for output in batch.values())
        timeout_s = run_data_limits.OUTPUT_COPY_TIMEOUT_S
        timeout_s += size / run_data_limits.MIN_OUTPUT_COPY_SIZE_PER_S
        async with self._copy_slots, contextlib.AsyncExitStack() as stack:
            blob_client = stack.enter_context(contextlib.closing(self._create_blob_client()))
            read_blob = blob_client.read_blob
            contents = await asyncio.gather(
                *(
                    read_blob(output.run_id, source_ids.get(blob_id, blob_id), timeout_s)
                    for blob_id, output in batch.items()
                )
            )
            blobs = dict(zip(batch, contents, strict=True))
            receipts = await blob_client.upload_blobs(self._shard_index, blobs, timeout_s)
        return dict.fromkeys(batch, receipts)


def _split_outputs(outputs: _Batch) -> Iterator[_Batch]:
    while outputs:
        batch: _Batch = {}
        size = 0
        while (
            outputs
            and size < run_data_limits.MAX_OUTPUT_COPY_SIZE
            and len(batch) < limits.MAX_BLOB_BATCH_COUNT
        ):
            blob_id, batch[blob_id] = outputs.popitem()
            size += batch[blob_id].reference.size
        yield batch
