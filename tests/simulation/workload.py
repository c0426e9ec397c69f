"""Random graphs, and the functions that their tasks compute."""

import enum
from dataclasses import dataclass, field

from caravel.protocol.identifiers import compute_content_blob_id, compute_digest
from caravel.protocol.limits import MIB
from caravel.protocol.plan import ConcurrencyLimit, ReturnedGraph, pack_indices
from caravel.store.runs.record import RunHeader
from tests.run_driver import build_plan, build_template

RETRY_COUNT = 2
MAX_DRAWN_TASK_COUNT = 80


class Behavior(enum.Enum):
    DETERMINISTIC = enum.auto()
    NONDETERMINISTIC = enum.auto()
    FLAKY = enum.auto()  # Raises at most RETRY_COUNT times.
    FAILING = enum.auto()
    KILLS_WORKER = enum.auto()
    RETURNS_GRAPH = enum.auto()  # Another one in each execution.


@dataclass
class Task:
    index: int  # In `Workload.tasks`. For a task of the plan, also in the run.
    inputs: list[int]
    behavior: Behavior
    is_checkpoint: bool
    output_size: int
    duration_s: float
    execution_count: int = 0
    failure_count: int = 0
    latest_execution: tuple[int, str] = (0, "")  # The highest epoch that started, and its worker.
    declining_nodes: frozenset[str] = frozenset()
    returned_graphs: dict[bytes, list["Task"]] = field(default_factory=dict)  # By digest.

    def compute_digest(self, input_digests, random):
        salt = random.randbytes(8) if self.behavior is Behavior.NONDETERMINISTIC else b""
        return compute_digest(b"".join([b"%d" % self.index, salt, *input_digests]))


def _draw_inputs(random, task_count):
    shape = random.choice(["random", "chains", "fan", "tree"])
    for index in range(task_count):
        if shape == "random":
            yield sorted(random.sample(range(index), min(index, random.randrange(4))))
        elif shape == "chains":
            yield [index - 1] if index % 4 else []
        elif shape == "fan":
            yield list(range(index)) if index == task_count - 1 else [0][:index]
        else:
            yield [
                child
                for child in (2 * index - task_count - 1, 2 * index - task_count)
                if child >= 0
            ]


def _draw_tasks(random, max_count=24):
    weights = [
        20,
        random.choice([0, 8]),
        random.choice([0, 4]),
        random.choice([*[0] * 9, 2]),
        random.choice([*[0] * 49, 2]),
    ]
    checkpoint_rate = random.choice([0, 0, 0.3, 1])
    mean_duration_s = random.choice([0.002, 0.1, 0.6])
    return [
        Task(
            index,
            inputs,
            random.choices(list(Behavior)[: len(weights)], weights)[0],
            random.random() < checkpoint_rate,
            random.choice([100, 10_000, 10_000, 30 * MIB]),
            random.expovariate(1 / mean_duration_s),
        )
        for index, inputs in enumerate(_draw_inputs(random, random.randint(1, max_count)))
    ]


class Workload:
    """One run. Runs share a few code blobs, so that uploads race with garbage collection."""

    def __init__(self, random, tasks=None, user="user"):
        self.run_id = "00" + random.randbytes(13).hex()
        self.header = RunHeader(self.run_id, None, user, 0, random.random() < 0.3)
        self.code_blob_id = compute_content_blob_id(b"code %d" % random.randrange(2))
        self.tasks = tasks or _draw_tasks(random)
        self.max_concurrency = None
        self.plan_task_count = len(self.tasks)
        self._successors = [[] for _ in self.tasks]
        for task in self.tasks:
            for index in task.inputs:
                self._successors[index].append(task.index)
        self.output_indices = [
            index
            for index, row in enumerate(self._successors)
            if not row or (tasks is None and random.random() < 0.05)
        ]

    def add_dynamic_behaviors(self, random, nodes, tasks=None):
        for task in tasks or self.tasks:
            if len(self.tasks) < MAX_DRAWN_TASK_COUNT and random.random() < 0.2:
                task.behavior = Behavior.RETURNS_GRAPH
            if random.random() < 0.05:
                task.declining_nodes = frozenset(node for node in nodes if random.random() < 0.4)

    def get_task(self, task_index, arguments):
        return self.tasks[int(arguments or task_index)]

    def draw_returned_graph(self, random, parent):
        """Return a new graph, which may pass on inputs of `parent`, and its digest."""
        tasks, start, offset = _draw_tasks(random, 5), len(self.tasks), len(parent.inputs)
        self.add_dynamic_behaviors(random, (), tasks)
        read_indices = {index for task in tasks[:-1] for index in task.inputs}
        tasks[-1].inputs = [task.index for task in tasks[:-1] if task.index not in read_indices]
        rows = [[] for _ in parent.inputs]
        for task in tasks:
            positions = [position for position in range(offset) if random.random() < 0.4]
            rows.append(positions + [offset + index for index in task.inputs])
            task.index += start
            task.inputs = [start + index for index in task.inputs]
            task.inputs[:0] = [parent.inputs[position] for position in positions]
        self.tasks += tasks
        blob_id = compute_content_blob_id(b"code %d" % random.randrange(4))
        templates = [self._build_template(task, blob_id) for task in [tasks[0]] * offset + tasks]
        plan = build_plan(rows, templates)
        plan.arguments = b"".join([b"%4d" % task.index for task in tasks])
        plan.argument_offsets = pack_indices([0] * offset + [*range(0, len(plan.arguments) + 1, 4)])
        digest = random.randbytes(16)
        parent.returned_graphs[digest] = tasks
        return ReturnedGraph(plan, dict(enumerate(range(offset)))), digest

    def build_plan(self):
        tasks = self.tasks[: self.plan_task_count]
        templates = [self._build_template(task, self.code_blob_id) for task in tasks]
        return build_plan([task.inputs for task in tasks], templates, self.output_indices)

    def is_limited(self, task):
        return task.is_checkpoint and self.max_concurrency is not None

    def _build_template(self, task, blob_id):
        limit = ConcurrencyLimit("service", self.max_concurrency) if self.is_limited(task) else None
        return build_template(
            " ".join(["function", *sorted(task.declining_nodes)]),
            function_blob_id=blob_id,
            retries=RETRY_COUNT,
            is_checkpoint=task.is_checkpoint,
            concurrency_limit=limit,
        )
