"""Builders of store requests for tests."""

from caravel.graph.compiler import compile_keyed_graph
from caravel.protocol.client_messages import SubmitRun
from caravel.protocol.identifiers import generate_run_id
from caravel.protocol.versions import PYTHON_VERSION


def build_plan(task_count=1, argument=0):
    """Return the plan of `task_count` independent tasks, all of them outputs."""
    graph = {f"task-{index}": (repr, (index, argument)) for index in range(task_count)}
    return compile_keyed_graph(graph, list(graph)).plan


def build_submission(**fields):
    defaults = {
        "run_id": generate_run_id(0),
        "plan": build_plan(),
        "receipts": [],
        "name": None,
        "priority": 0,
        "idempotency_key": None,
        "python_version": PYTHON_VERSION,
    }
    return SubmitRun(**defaults | fields)
