"""Runs one workload with a task count. Subtract the instructions of a count of 1 from the result.

perf stat -e instructions:u python experiments/task-state/workloads.py NAME COUNT
"""

import dataclasses
import functools
import gc
import inspect
import os
import sys

import numpy as np

import caravel
from benchmarks.workloads.functions import compute_payload
from caravel.executor.functions import FunctionCache
from caravel.graph.compiler import compile_keyed_graph, compile_outputs
from caravel.protocol.executor_messages import FunctionCode

SETTINGS = {f"key{index}": index for index in range(10)}
ARRAY = np.ones(1_000_000)


@dataclasses.dataclass
class Tile:
    row: int
    path: str


def read_settings(*_):
    return SETTINGS["key1"]


def write_settings(*_):
    SETTINGS["key1"] += 1


ARGUMENTS = {
    "scalar": lambda index: index,
    "tuple": lambda index: (index, "a"),
    "dict": lambda index: {"row": index, "path": "a"},
    "dataclass": lambda index: Tile(index, "a"),
    "shared_dict": lambda index: SETTINGS,
    "shared_array": lambda index: ARRAY,
}
FUNCTIONS = {
    "module": compute_payload,
    "script": lambda *_: 0,
    "reader": read_settings,
    "writer": write_settings,
    "array": functools.partial(np.take, ARRAY),
}


def prepare_calls(function, count, scope):
    compiled = compile_outputs(caravel.task(function).bind())
    (template,) = compiled.plan.templates
    blobs = compiled.plan.inline_blobs | compiled.stored_blobs
    key = template.function_blob_id, template.environment_blob_id
    code = FunctionCode(blobs[key[0]], blobs.get(key[1]), None)
    for name in [name for name in sys.modules if name.startswith("benchmarks")]:
        del sys.modules[name]
    prepare_function = FunctionCache(bytes).prepare_function
    parameter_count = len(inspect.signature(prepare_function).parameters)
    for index in range(count):
        if scope == "version":
            key = key[0], index.to_bytes(4)
        needs_code = scope == "version" or not index
        arguments = key, code if needs_code else None, "" if scope == "task" else str(index)
        prepare_function(*arguments[:parameter_count])(8, 0)


def run_workload(name, count):
    if name == "keyed":
        compile_keyed_graph(
            {f"t{i}": (abs, i) for i in range(count)}, [f"t{i}" for i in range(count)]
        )
    elif name in ARGUMENTS:
        bind, create_argument = caravel.task(repr).bind, ARGUMENTS[name]
        compile_outputs(bind([bind(create_argument(index)) for index in range(count)]))
    else:
        function_name, scope = name.split(":")
        prepare_calls(FUNCTIONS[function_name], count, scope)


gc.freeze()
run_workload(sys.argv[1], int(sys.argv[2]))
os._exit(0)
