"""Finds the local functions in the outputs of a run whose release, before 0.5.0, listed none."""

import asyncio
import pickle
import sys

from caravel.client.router import REQUEST_TIMEOUT_S, ShardRouter
from caravel.protocol.client_messages import RunResult
from caravel.protocol.limits import MIB
from caravel.protocol.run_data_limits import MIN_OUTPUT_COPY_SIZE_PER_S
from caravel.protocol.run_metadata import decode_metadata
from caravel.protocol.tasks import OutputReference
from caravel.serialization.modules.code_paths import GlobalPath
from caravel.serialization.modules.locations import get_namespace, list_local_modules
from caravel.serialization.values import split_value

_MAX_DOWNLOAD_SIZE = 64 * MIB
_MAX_CONCURRENT_READ_COUNT = 8


async def find_unlisted_paths(router: ShardRouter, result: RunResult) -> list[GlobalPath]:
    """Search the smallest outputs, up to `_MAX_DOWNLOAD_SIZE` in total. None is loaded."""
    if decode_metadata(result.metadata).local_paths is not None or not list_local_modules():
        return []
    run_id, semaphore = result.info.id, asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)
    timeout_s = REQUEST_TIMEOUT_S + _MAX_DOWNLOAD_SIZE / MIN_OUTPUT_COPY_SIZE_PER_S

    async def search_output(output: OutputReference) -> list[GlobalPath]:
        if output.inline_data is not None:
            return _search_value(output.inline_data)
        blob_id, token = output.get_blob_id(run_id), result.read_tokens.get(output.task_index, b"")
        async with semaphore:
            data = await router.blob_client.read_blob(run_id, blob_id, timeout_s, read_token=token)
        return _search_value(data)

    outputs, total_size = [], 0
    for output in sorted(result.outputs, key=lambda item: item.size):
        if output.inline_data is not None or output.is_stored:
            total_size += output.size
            outputs += [output] if total_size <= _MAX_DOWNLOAD_SIZE else []
    path_lists = await asyncio.gather(*map(search_output, outputs))
    return list(dict.fromkeys(path for paths in path_lists for path in paths))


def _search_value(value: bytes | memoryview) -> list[GlobalPath]:
    if (parts := split_value(value)) is None:
        return []
    data = bytes(parts[0])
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
