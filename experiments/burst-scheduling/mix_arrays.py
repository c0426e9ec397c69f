"""Loads the output of `export_mix.py`, and derives what a scheduler may know of each task."""

from collections import namedtuple

import numba
import numpy as np

Mix = namedtuple(
    "Mix",
    "arrival_times users run_offsets paths_s durations_s run_indices"
    " input_offsets inputs successor_offsets successors heights",
)


@numba.njit(cache=True)
def invert_edges(input_offsets, inputs):
    task_count = len(input_offsets) - 1
    offsets = np.zeros(task_count + 1, np.int32)
    for index in inputs:
        offsets[index + 1] += 1
    offsets = np.cumsum(offsets).astype(np.int32)
    cursors, successors = offsets.copy(), np.empty_like(inputs)
    heights = np.zeros(task_count, np.int16)
    for task in range(task_count):
        for index in inputs[input_offsets[task] : input_offsets[task + 1]]:
            successors[cursors[index]] = task
            cursors[index] += 1
    for task in range(task_count - 1, -1, -1):
        for successor in successors[offsets[task] : offsets[task + 1]]:
            heights[task] = max(heights[task], heights[successor] + 1)
    return offsets, successors, heights


def load_mix(path):
    arrays = dict(np.load(path))
    input_offsets = np.int32(np.concatenate([[0], np.cumsum(arrays.pop("input_counts"))]))
    sizes = np.diff(arrays["run_offsets"])
    successor_offsets, successors, heights = invert_edges(input_offsets, arrays["inputs"])
    return Mix(
        **arrays,
        run_indices=np.repeat(np.arange(len(sizes), dtype=np.int32), sizes),
        input_offsets=input_offsets,
        successor_offsets=successor_offsets,
        successors=successors,
        heights=heights,
    )


def format_quantiles(slowdowns):
    return " ".join(f"{value:.2f}" for value in np.quantile(slowdowns, [0.5, 0.9, 0.99, 0.999, 1]))
