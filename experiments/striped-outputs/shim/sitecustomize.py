"""Delays the blob channel's answers by DELAY_MS on average, and traces saves into TRACE_FILE.

Put this directory on PYTHONPATH. TCP sees no delay, as if the delay were a wait for a CPU.
With COST_S_PER_GB, a blob process blocks for 0.7 to 1.4 times that per byte that it receives or
sends. That stands for a slow CPU of its own, which a machine with few cores cannot give it.
"""

import asyncio
import functools
import importlib.machinery
import json
import os
import random
import sys
import time
import zlib
from pathlib import Path

DELAY_S = float(os.environ.get("DELAY_MS", 0)) / 1e3
COST_S_PER_BYTE = float(os.environ.get("COST_S_PER_GB", 0)) / 1e9
TRACE_FILE = os.environ.get("TRACE_FILE")
HANDSHAKE_ROUND_TRIP_COUNT = 3


def draw_delay_s():
    return DELAY_S * (0.5 + random.expovariate(2))


def delay_link(module):
    handle_message, open_connection = module.BlobLink._handle_message, module.open_connection

    def handle_later(self, message):
        now = time.monotonic()
        is_batched = now - getattr(self, "arrival_time", 0) < 1e-3
        due_time = now + (DELAY_S / 2 if is_batched else draw_delay_s())
        self.arrival_time, self.due_time = now, max(due_time, getattr(self, "due_time", 0))
        queue = self.__dict__.setdefault("delayed_messages", [])
        queue.append(message)
        self._loop.call_later(self.due_time - now, lambda: handle_message(self, queue.pop(0)))

    async def open_later(*arguments, **options):
        await asyncio.sleep(sum(draw_delay_s() for _ in range(HANDSHAKE_ROUND_TRIP_COUNT)))
        return await open_connection(*arguments, **options)

    if DELAY_S:
        module.BlobLink._handle_message, module.open_connection = handle_later, open_later


def trace_call(cls, name, get_size):
    function = getattr(cls, name)

    @functools.wraps(function)
    async def call_traced(*arguments, **options):
        start_time, size = time.time(), get_size(*arguments)
        result = await function(*arguments, **options)
        with open(TRACE_FILE, "a") as file:
            print(json.dumps([name, size, time.time() - start_time]), file=file)
        return result

    if TRACE_FILE:
        setattr(cls, name, call_traced)


def slow_down_blob_process(module):
    send_message, handle_message = module.Connection.send, module.BlobServer._handle_message

    def block_process(body):
        if COST_S_PER_BYTE and "blobs" in get_process_name() and hasattr(body, "data"):
            factor = 0.7 + 0.7 * (zlib.crc32(get_process_name().encode()) % 100) / 100
            time.sleep(len(body.data) * COST_S_PER_BYTE * factor)

    def send_slowly(connection, message, expects_more=True):
        block_process(getattr(message, "result", message))
        send_message(connection, message, expects_more)

    def handle_slowly(server, session, message):
        block_process(message)
        handle_message(server, session, message)

    module.Connection.send, module.BlobServer._handle_message = send_slowly, handle_slowly


def get_process_name():
    return read_process_name(os.getpid())


@functools.cache
def read_process_name(process_id):
    return Path(f"/proc/{process_id}/comm").read_text()


def trace_spreader(module):
    trace_call(module.OutputSpreader, "save_output", lambda *x: len(x[3]))
    trace_call(module.OutputSpreader, "_choose_shard", lambda *x: x[3])
    trace_call(module.PinRequests, "request_pin", lambda *x: 0)


PATCHES = {
    "caravel.store.blobs.server": slow_down_blob_process,
    "caravel.store_client.blobs.link": delay_link,
    "caravel.worker.execution.output_spreading": trace_spreader,
    "caravel.worker.execution.output_striping": lambda module: trace_call(
        module, "save_stripes", lambda *x: len(x[3])
    ),
    "caravel.store_client.blobs.majority_upload": lambda module: trace_call(
        module.MajorityUpload, "collect_receipts", lambda upload, _: upload._streamed_size
    ),
    "caravel.store.blobs.uploads": lambda module: trace_call(
        module.IncomingUpload, "save_blob", lambda upload, *_: upload.blob_size
    ),
    "caravel.store.blobs.disk_storage": lambda module: trace_call(
        module.DiskWriter, "commit_blob", lambda writer: writer._file._blob_size
    ),
}


class PatchingFinder:
    def find_spec(self, name, path, target=None):
        if name not in PATCHES:
            return None
        spec = importlib.machinery.PathFinder.find_spec(name, path)
        execute_module = spec.loader.exec_module
        spec.loader.exec_module = lambda module: (execute_module(module), PATCHES[name](module))
        return spec


sys.meta_path.insert(0, PatchingFinder())
