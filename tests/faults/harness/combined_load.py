"""The load with second attempts, long tasks, users with quotas, and a registered pipeline."""

import dataclasses
import random
import time

from tests.faults.harness.graphs import Graph, Task
from tests.faults.harness.load import Load
from tests.faults.harness.lowered_thresholds import SEGMENT_TASK_COUNT
from tests.faults.harness.recording_client import RecordingClient, record_call

GRAPH_PIPELINE_NAME = "graph"
USERS = "ada", "bob", "eve"
UNSUSPENDED_TASK_NAME = "compute_without_suspension"
_UNSUSPENDED_OPTIONS = {"preemptible": False, "name": UNSUSPENDED_TASK_NAME}
_LONG_DURATION_S = 3.0
_MAX_STALLING_TASK_COUNT = 40  # Their provenance fits in an inline output.


def build_described_graph(directory, key, kind, tasks):
    """The function of the registered pipeline."""
    return Graph([Task(**fields) for fields in tasks], kind, key).build_nodes(directory)


class CombinedClient(RecordingClient):
    def submit_graph(self, graph, **options):
        """A repeat with the same `graph` makes the same choices."""
        generator = random.Random(graph.key)
        options |= {"user": generator.choice(USERS), "speculative": generator.random() < 0.5}
        uses_pipeline, is_long = generator.random() < 0.3, generator.random() < 0.2
        options["priority"] = -1 if is_long else 0
        for number, task in enumerate(graph.tasks):
            task.options = {"speculative": False} if number % 5 == 4 else {}
            if task.function == "compute_deterministic":
                task.function = "compute_in_slot"
            if task.options and task.function == "compute_in_slot":
                task.options |= _UNSUSPENDED_OPTIONS
            if is_long and number < 12:
                task.duration_s = _LONG_DURATION_S
        if options["speculative"] and not is_long:
            _add_rare_stalls(graph)
        for task in graph.tasks:
            if task.function == "stall_rarely_and_write":
                task.options = {}
        fields = {"user": options["user"], "segment_task_count": SEGMENT_TASK_COUNT}
        fields["speculative_numbers"] = [
            number
            for number, task in enumerate(graph.tasks)
            if options["speculative"] and not task.options
        ]

        def submit_run():
            directory, options["name"] = str(self._task_directory), graph.key
            if not uses_pipeline:
                return {"run_id": self._client.submit(graph.build_nodes(directory), **options).id}
            arguments = dataclasses.asdict(graph) | {"directory": directory}
            run = self._client.submit_pipeline(GRAPH_PIPELINE_NAME, arguments, **options)
            return {"run_id": run.id}

        fields = {"graph": graph.build_record() | fields, "unix_time": time.time()}
        return record_call(self._directory, graph.key, "submit", submit_run, **fields)


def _add_rare_stalls(graph):
    """The last task is long, or the run's end would kill a losing attempt before it can write."""
    if graph.kind == "deterministic" and len(graph.tasks) <= _MAX_STALLING_TASK_COUNT:
        graph.kind, graph.tasks[-1].duration_s = "inline", _LONG_DURATION_S + 1
        for task in graph.tasks[:-1]:
            task.function, task.payload_size = "stall_rarely_and_write", 0


def get_user(key):
    return random.Random(key).choice(USERS)


class CombinedLoad(Load):
    client_class = CombinedClient
