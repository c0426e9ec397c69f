"""Tasks for paths that the recorded load misses: its tasks are too long to batch, and use bytes."""

import os
import time
import zlib

import numpy as np

import caravel
from tests.faults.harness.graphs import build_layers, choose_weighted

FAILING_ACTIONS = ("raise", "crash", "time_out")  # Each fails the task's first attempt.
_ACTION_WEIGHTS = {None: 400, "print": 8, "sleep": 3, "pad": 3} | dict.fromkeys(FAILING_ACTIONS, 1)
_ARRAY_LENGTHS = (100, 9_000, 70_000, 300_000, 700_000)
_TASK_TIMEOUT_S = 1.0
_retained_inputs = []


def compute_short_task(directory, number, action, *inputs):
    descriptor = os.open(f"{directory}/executions", os.O_WRONLY | os.O_APPEND | os.O_CREAT)
    os.write(descriptor, b"%d\n" % number)
    os.close(descriptor)
    if action == "print" or action in FAILING_ACTIONS:
        print(number, flush=True)
    if action in FAILING_ACTIONS and not os.path.exists(f"{directory}/{number}"):
        os.mkdir(f"{directory}/{number}")
        if action == "raise":
            raise ArithmeticError(f"the first attempt of task {number=} fails")
        if action == "crash":
            os._exit(3)
        time.sleep(3600)
    if action == "sleep":
        time.sleep(0.03)
    checksum = zlib.crc32(repr([number, *[value for value, _ in inputs]]).encode())
    return checksum, bytes(100_000 if action == "pad" else number % 3 * 400)


def build_short_tasks(directory, width, generator):
    """Return the outputs, their expected checksums and each task's action."""
    function = caravel.task(compute_short_task, retries=1)
    timed_function = function.options(timeout=_TASK_TIMEOUT_S)
    nodes, checksums, actions = [], [], []
    shape = build_layers(width, 3, generator)
    for number, inputs in enumerate(shape):
        actions.append(action := choose_weighted(generator, _ACTION_WEIGHTS))
        bind = (timed_function if action == "time_out" else function).bind
        nodes.append(bind(str(directory), number, action, *[nodes[index] for index in inputs]))
        checksums.append(zlib.crc32(repr([number, *map(checksums.__getitem__, inputs)]).encode()))
    outputs = sorted(set(range(len(shape))).difference(*shape))
    return [nodes[index] for index in outputs], [checksums[index] for index in outputs], actions


def compute_array(number, length, output_type, *inputs):
    """Overwrite some inputs and retain others, whose memory the worker then recycles."""
    checksums = [zlib.crc32(value) for value in inputs]
    for value, checksum in _retained_inputs:
        assert zlib.crc32(value) == checksum, f"a retained input changed before task {number=}"
    if number % 4 == 0:
        _retained_inputs[:] = zip(inputs, checksums, strict=True)
    elif number % 4 == 1:
        for value in inputs:
            if isinstance(value, np.ndarray):
                value[number % 7 :: 5000] = 0
    array = np.zeros(length, np.int64)
    array[::3] += np.arange(0, length, 3) + zlib.crc32(repr([number, checksums]).encode())
    return array.tobytes() if output_type == "bytes" else array


def build_array_tasks(width, generator):
    """Return nodes that give the checksum of every array."""
    function, checksum = (caravel.task(item, retries=0) for item in (compute_array, zlib.crc32))
    nodes = []
    for number, inputs in enumerate(build_layers(width, 6, generator)):
        options = generator.choice(_ARRAY_LENGTHS), generator.choice(["array", "array", "bytes"])
        nodes.append(function.bind(number, *options, *[nodes[index] for index in inputs]))
    return [checksum.bind(node) for node in nodes]
