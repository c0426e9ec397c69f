"""Compare 1,000 copy-on-write faults with one process_madvise(MADV_POPULATE_WRITE) call."""

import ctypes
import mmap
import os
import resource

import numpy as np

SYS_PROCESS_MADVISE, MADV_POPULATE_WRITE = 440, 23
syscall = ctypes.CDLL(None).syscall
array = np.frombuffer(mmap.mmap(-1, 20 << 20, mmap.MAP_PRIVATE), "u1")
array[:] = 1
offsets = np.random.default_rng(0).permutation(5000)[:1000] * mmap.PAGESIZE
ranges = np.stack([np.sort(offsets) + array.ctypes.data, np.full(1000, mmap.PAGESIZE)], 1).copy()
address = ctypes.c_void_p(ranges.ctypes.data)
for mode in ("none", "faults", "bulk") * 2:
    start_cpu_s = sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])
    for _ in range(200):
        if os.fork() == 0:
            if mode == "bulk":
                pidfd = os.pidfd_open(os.getpid())
                syscall(SYS_PROCESS_MADVISE, pidfd, address, 1000, MADV_POPULATE_WRITE, 0)
            if mode != "none":
                array[offsets] = 2
            os._exit(0)
        os.wait()
    cpu_ms = 5 * (sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2]) - start_cpu_s)
    print(f"{mode} {cpu_ms=:.2f}")
