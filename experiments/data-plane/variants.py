"""Runs benchmarks/data_plane.py with one design choice reversed. See journal/data-plane.md.

python experiments/data-plane/variants.py VARIANT [--tls] [SCENARIO ...]
"""

import ctypes
import mmap
import runpy
import sys
from pathlib import Path

from caravel.worker.data import datagrams, relay_tree, source_connection

MADV_POPULATE_WRITE = 23
madvise = ctypes.CDLL(None).madvise
madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)
read_bodies = source_connection.read_bodies


def populate_and_read_chunk(descriptor, targets):
    target = targets[0][0]
    address = ctypes.addressof(ctypes.c_char.from_buffer(target))
    page_offset = address % mmap.PAGESIZE
    madvise(address - page_offset, page_offset + len(target), MADV_POPULATE_WRITE)
    return read_bodies(descriptor, targets)


VARIANTS = {
    "tcp-only": (datagrams, "MAX_DATAGRAM_OBJECT_SIZE", 0),
    "loop-reads": (source_connection, "_MIN_THREAD_READ_SIZE", sys.maxsize),
    "populate": (source_connection, "read_bodies", populate_and_read_chunk),
    "no-batches": (source_connection.SourceConnection, "_list_batch", lambda _: []),
    "large-reads": (source_connection, "LOOP_READ_SIZE", 1 << 20),
    "no-relay": (relay_tree, "MAX_DIRECT_READER_COUNT", sys.maxsize),
    "ternary-tree": (relay_tree, "MAX_DIRECT_READER_COUNT", 3),
}

setattr(*VARIANTS[sys.argv.pop(1)])
runpy.run_path(str(Path(__file__).parents[2] / "benchmarks/data_plane.py"), run_name="__main__")
