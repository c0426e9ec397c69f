"""Finds the local functions in the outputs of a run whose release, before 0.5.0, listed none."""

import asyncio
import bisect
import itertools
import pickle
import sys

from caravel.client.router import REQUEST_TIMEOUT_S, ShardRouter
from caravel.protocol.client_messages import RunResult
from caravel.protocol.limits import MIB
from caravel.protocol.output_parts import has_parts, list_parts
from caravel.protocol.run_data_limits import MIN_OUTPUT_COPY_SIZE_PER_S
from caravel.protocol.run_metadata import decode_metadata
from caravel.protocol.tasks import OutputReference
from caravel.serialization.modules.code_paths import GlobalPath
from caravel.serialization.modules.locations import get_namespace, list_local_modules
from caravel.serialization.values import split_value

_MAX_DOWNLOAD_SIZE = 64 * MIB
_MAX_PARTIAL_READ_COUNT = 64
_MAX_CONCURRENT_READ_COUNT = 8


async def find_unlisted_paths(router: ShardRouter, result: RunResult) -> list[GlobalPath]:
    """Search the smallest outputs, up to `_MAX_DOWNLOAD_SIZE` in total. None is loaded.

    Of some larger ones, search the first chunk: a value's pickle precedes its large buffers.
    """
    if decode_metadata(result.metadata).local_paths is not None or not list_local_modules():
        return []
    run_id, semaphore = result.info.id, asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)
    timeout_s = REQUEST_TIMEOUT_S + _MAX_DOWNLOAD_SIZE / MIN_OUTPUT_COPY_SIZE_PER_S

    async def search_output(output: OutputReference, is_partial: bool) -> list[GlobalPath]:
        if output.inline_data is not None:
            return _search_value(output.inline_data)
        blob_id, token = output.get_blob_id(run_id), result.read_tokens.get(output.task_index, b"")
        async with semaphore:
            if is_partial:
                read_chunk = router.blob_client.read_first_chunk
                return _search_pickle(await read_chunk(run_id, blob_id, timeout_s, token))
            data = await router.blob_client.read_blob(run_id, blob_id, timeout_s, read_token=token)
        return _search_value(data)

    outputs = [item for item in result.outputs if item.is_durable]
    outputs.sort(key=lambda item: item.size)
    total_sizes = list(itertools.accumulate(item.size for item in outputs))
    whole_count = bisect.bisect_right(total_sizes, _MAX_DOWNLOAD_SIZE)
    path_lists = await asyncio.gather(
        *(
            search_output(output, index >= whole_count)
            for index, output in enumerate(outputs[: whole_count + _MAX_PARTIAL_READ_COUNT])
        )
    )
    return list(dict.fromkeys(path for paths in path_lists for path in paths))


def _search_value(value: bytes | memoryview) -> list[GlobalPath]:
    if has_parts(value):
        return [path for part in list_parts(value)[1] for path in _search_value(part)]
    return _search_pickle(bytes(parts[0])) if (parts := split_value(value)) else []


def _search_pickle(data: bytes) -> list[GlobalPath]:
    return [
        GlobalPath(module_name, (name,))
        for module_name in list_local_modules()
        if _has_string(data, module_name)
        for name, item in list(get_namespace(sys.modules.get(module_name)).items())
        if callable(item) and _has_string(data, name)
    ]


def _has_string(data: bytes, text: str) -> bool:
    encoded = text.encode()
    return len(encoded) < 256 and pickle.SHORT_BINUNICODE + bytes([len(encoded)]) + encoded in data
