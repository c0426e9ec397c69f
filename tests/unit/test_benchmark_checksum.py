"""The benchmarks' constant-memory reference must agree with really running the graph."""

import pytest

from benchmarks.single_runs import evaluate_sequentially
from benchmarks.workloads.arrivals import build_workflow
from benchmarks.workloads.shapes import SHAPE_WEIGHTS
from benchmarks.workloads.workflow import Workflow, compute_checksum


@pytest.mark.parametrize("build_shape", SHAPE_WEIGHTS)
@pytest.mark.parametrize("payload_scale", [1e-6, 1e-3, 0.02])
def test_expected_checksum_equals_sequential_run(build_shape, payload_scale):
    source = build_workflow(build_shape, 80, payload_scale, seed=7)
    workflow = Workflow(source.shape, [0.0] * len(source.shape), source.sizes, source.seed)
    output = evaluate_sequentially(workflow.build_graph())
    assert workflow.compute_expected_checksum() == compute_checksum(output)
