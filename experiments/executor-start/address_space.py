"""CPU time of fork, a small task and exit. Usage: address_space.py VARIANT[,VARIANT] [MODULE...]

arenas: pymalloc's arenas come from malloc. huge: huge pages for the heap. memfd: libraries' data
is in a file. merge: a library's constants share the mapping of its code.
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
libc, Address, Size = ctypes.CDLL(None), ctypes.c_void_p, ctypes.c_size_t
if "arenas" in variants:
    libc.mallopt(-4, 0)
    raw = (Address * 5)()
    ctypes.pythonapi.PyMem_GetAllocator(0, raw)
    ctypes.pythonapi.PyObject_SetArenaAllocator((Address * 3)(raw[0], raw[1], raw[4]))
np, heap, library_data, *_ = map(
    importlib.import_module,
    [
        "numpy",
        "caravel.executor.heap",
        "caravel.executor.templates.library_data",
        "caravel.executor.process",
        *sys.argv[2:],
    ],
)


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
if "memfd" in variants:
    library_data.remap_library_data()
for start, stop, permissions, path in list_mappings():
    if "merge" in variants and ".so" in path and permissions == "r--p":
        libc.mprotect(Address(start), Size(stop - start), 5)
    if "huge" in variants and permissions == "rw-p" and path in ("0", "[heap]"):
        for address in range(start + -start % 2**21, stop - 2**21 + 1, 2**21):
            libc.madvise(Address(address), Size(2**21), 25)
initial_usage = read_usage()
for _ in range(200):
    if os.fork() == 0:
        execute_task()
        os._exit(0)
    os.wait()
parent_ms, child_ms, faults = (read_usage() - initial_usage) / 200
with open("/proc/self/smaps_rollup") as file:
    sizes = [line.split()[1] for line in file if line.startswith("Anon")]
print(
    sys.argv[1:],
    f"mappings={len(list_mappings())} {sizes=} {parent_ms=:.2f} {child_ms=:.2f} {faults=:.0f}",
)
