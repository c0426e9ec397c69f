"""The benchmarks' constant-memory reference must agree with really running the graph."""

import dataclasses

import pytest

from benchmarks.workloads.mixes import MIXES
from benchmarks.workloads.shapes import list_sinks
from benchmarks.workloads.workflow import compute_checksum


@pytest.mark.parametrize(
    ("build_workflow", "build_shape"),
    [(mix.build_workflow, shape) for mix in MIXES.values() for shape in mix.shape_weights],
)
@pytest.mark.parametrize("payload_scale", [1e-6, 1e-3, 0.02])
def test_expected_checksum_equals_sequential_run(build_workflow, build_shape, payload_scale):
    source = build_workflow(build_shape, 80, payload_scale, seed=7)
    workflow = dataclasses.replace(source, durations_s=[0.0] * len(source.shape))
    values = {}
    for key, (function, *arguments) in workflow.build_graph().items():
        values[key] = function(*[values.get(argument, argument) for argument in arguments])
    payloads = list(values.values())
    outputs = [payloads[index] for index in list_sinks(workflow.shape)]
    assert workflow.compute_expected_checksum() == compute_checksum(*outputs)
