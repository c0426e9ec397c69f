"""CPU time of fork, a small task and exit. Usage: fork_variants.py VARIANT[,VARIANT] [MODULE...]

plain: no change. merge: fewer mappings per library. huge: huge pages for the heap.
"""

import ctypes
import gc
import importlib
import os
import pickle
import resource
import sys

for name in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "NUMEXPR_NUM_THREADS"):
    os.environ[name] = "1"
variants = sys.argv[1].split(",")
np, *_ = map(importlib.import_module, ["numpy", "caravel.executor.process", *sys.argv[2:]])
libc, Address, Size = ctypes.CDLL(None), ctypes.c_void_p, ctypes.c_size_t


def execute_task():
    pickle.loads(pickle.dumps(np.arange(2000) * 2 + 1, protocol=5)).sum()


def list_mappings():
    with open("/proc/self/maps") as file:
        rows = [line.split() for line in file]
    return [(*(int(text, 16) for text in row[0].split("-")), row[1], row[-1]) for row in rows]


def read_usage():
    usages = list(map(resource.getrusage, (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)))
    return np.array([*(1e3 * sum(usage[:2]) for usage in usages), usages[1].ru_minflt])


for _ in range(20):
    execute_task()
gc.freeze()
for start, stop, permissions, path in list_mappings():
    is_heap = permissions == "rw-p" and path in ("0", "[heap]")
    if "merge" in variants and ".so" in path and permissions in ("r--p", "r-xp", "rw-p"):
        rows = [row for row in list_mappings() if row[0] == stop and row[3] == path]
        is_data = permissions == "rw-p" or (rows and rows[0][2] == "rw-p")
        protection = 3 if is_data and "x" not in permissions else 5
        libc.mprotect(Address(start), Size(stop - start), protection)
    if "huge" in variants and is_heap:
        for address in range(start + -start % 2**21, stop - 2**21 + 1, 2**21):
            libc.madvise(Address(address), Size(2**21), 25)
initial_usage = read_usage()
for _ in range(300):
    if os.fork() == 0:
        execute_task()
        os._exit(0)
    os.wait()
parent_ms, child_ms, faults = (read_usage() - initial_usage) / 300
print(
    sys.argv[1:], f"mappings={len(list_mappings())} {parent_ms=:.2f} {child_ms=:.2f} {faults=:.0f}"
)
