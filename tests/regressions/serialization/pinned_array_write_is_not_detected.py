"""A write through pinned pages bypasses userfaultfd, so the next `bind` sends the old array.

The script pins the array as a registered buffer of io_uring, and reads a file into it.
`--control` reads the file with preadv(2). It needs Linux 6.7.
"""

import ctypes
import mmap
import os
import struct

import numpy as np
from _support import IS_CONTROL, exit_with_verdict, start_cluster

import caravel

SYS_IO_URING_SETUP, SYS_IO_URING_ENTER, SYS_IO_URING_REGISTER = 425, 426, 427
IORING_OP_READ_FIXED = 4
IORING_OFF_SQES = 0x10000000
START_INDEX, ITEM_COUNT = 8192, 512
SAMPLES = np.zeros(1 << 17)

libc = ctypes.CDLL(None, use_errno=True)


@caravel.task
def sum_samples():
    return float(SAMPLES.sum())


def register_samples(parameters):
    """Return the descriptor of a new ring whose only registered buffer is `SAMPLES`."""
    ring_descriptor = libc.syscall(SYS_IO_URING_SETUP, 4, parameters)
    assert ring_descriptor >= 0, f"io_uring_setup failed with errno={ctypes.get_errno()}"
    io_vector = (ctypes.c_uint64 * 2)(SAMPLES.ctypes.data, SAMPLES.nbytes)
    assert libc.syscall(SYS_IO_URING_REGISTER, ring_descriptor, 0, io_vector, 1) == 0
    return ring_descriptor


def read_into_registered_buffer(ring_descriptor, parameters, file_descriptor, target):
    (entry_count,) = struct.unpack_from("I", parameters, 0)
    _, tail_offset, *_, array_offset = struct.unpack_from("7I", parameters, 40)
    queue = mmap.mmap(ring_descriptor, array_offset + 4 * entry_count)
    entries = mmap.mmap(ring_descriptor, 64 * entry_count, offset=IORING_OFF_SQES)
    request = IORING_OP_READ_FIXED, 0, 0, file_descriptor, 0, target.ctypes.data, target.nbytes
    struct.pack_into("BBHiQQI", entries, 0, *request)
    struct.pack_into("I", queue, tail_offset, 1)
    assert libc.syscall(SYS_IO_URING_ENTER, ring_descriptor, 1, 1, 1, None, 0) == 1


def main():
    file_descriptor = libc.memfd_create(b"samples", 0)  # Some builds lack `os.memfd_create`.
    os.write(file_descriptor, np.ones(ITEM_COUNT).tobytes())
    target = SAMPLES[START_INDEX : START_INDEX + ITEM_COUNT]
    with start_cluster() as cluster, cluster.connect() as client:
        parameters = ctypes.create_string_buffer(120)
        ring_descriptor = register_samples(parameters)
        nodes = [sum_samples.bind() for _ in range(4)]  # A repeated bind protects the pages.
        if IS_CONTROL:
            os.preadv(file_descriptor, [target.data], 0)
        else:
            read_into_registered_buffer(ring_descriptor, parameters, file_descriptor, target)
        result = client.submit([*nodes, sum_samples.bind()]).result(60)[-1]
    exit_with_verdict(sum_samples(), result)


if __name__ == "__main__":
    main()
