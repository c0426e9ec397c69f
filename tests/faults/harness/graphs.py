"""Descriptions of the load's graphs. A task's number is its index in `Graph.tasks`."""

import dataclasses
import random
import secrets

import caravel
from tests.faults.harness import tasks
from tests.faults.harness.values import compute_literal_token, encode_value

# The sizes select each path: commit, heap, arena, relay tree and several blob chunks.
_SIZE_WEIGHTS = {0: 30, 700: 35, 6_000: 20, 40_000: 8, 150_000: 5, 600_000: 1.5, 1_500_000: 0.5}
_LITERAL_SIZE_WEIGHTS = {2_000: 5, 50_000: 3, 200_000: 2}
_KIND_WEIGHTS = {
    "deterministic": 50,
    "inline": 15,
    "checkpointed": 15,
    "memory": 15,
    "failing": 5,
    "returned": 15,
}
_MAX_NONDETERMINISTIC_TASK_COUNT = 24  # Their provenance fits in an inline output.
_MIN_SCALED_SIZE = 40_000


@dataclasses.dataclass
class Task:
    inputs: list[int]
    payload_size: int = 700
    duration_s: float = 0.0
    function: str = "compute_deterministic"
    is_checkpoint: bool = False
    literal_size: int = 0
    barrier: str | None = None  # The task returns once the record directory has this file.
    options: dict = dataclasses.field(default_factory=dict)  # Further ones, such as `pool`.


@dataclasses.dataclass
class Graph:
    """A run of kind `memory` may fail with a digest mismatch. One of kind `failing` must fail."""

    tasks: list[Task]
    kind: str = "deterministic"
    key: str = dataclasses.field(default_factory=lambda: secrets.token_hex(6))

    def list_outputs(self):
        consumed = {number for task in self.tasks for number in task.inputs}
        return [number for number in range(len(self.tasks)) if number not in consumed]

    def build_nodes(self, record_directory):
        nodes, functions = [], {}
        for number, task in enumerate(self.tasks):
            variant = (task.function, task.is_checkpoint, repr(task.options))
            if variant not in functions:
                # With no retries, an infrastructure fault that spends one fails the run.
                decorate = caravel.task(retries=0, checkpoint=task.is_checkpoint, **task.options)
                functions[variant] = decorate(getattr(tasks, task.function))
            literals = []
            if task.literal_size:
                literals = [encode_value(compute_literal_token(self.key), [], task.literal_size)]
            settings = (str(record_directory), self.key, number, task.payload_size, task.duration_s)
            inputs = [nodes[index] for index in task.inputs]
            nodes.append(functions[variant].bind(*settings, task.barrier, inputs, literals))
        return [nodes[number] for number in self.list_outputs()]

    def build_record(self):
        return {
            "kind": self.kind,
            "inputs": [task.inputs for task in self.tasks],
            "literal_readers": [
                index for index, task in enumerate(self.tasks) if task.literal_size
            ],
            "outputs": self.list_outputs(),
            "durations_s": [task.duration_s for task in self.tasks],
        }


def build_chain(length):
    return [[]] + [[number] for number in range(length - 1)]


def build_fork_join(width):
    return [[]] + [[0]] * width + [list(range(1, width + 1))]


def build_fan_in(width):
    return [[]] * width + [list(range(width))]


def build_reduction(width, arity=4):
    inputs, level = [[]] * width, list(range(width))
    while len(level) > 1:
        groups = [level[start : start + arity] for start in range(0, len(level), arity)]
        level = list(range(len(inputs), len(inputs) + len(groups)))
        inputs += groups
    return inputs


def build_layers(width, depth=4, generator=random):
    inputs = [[]] * width
    for level in range(depth - 1):
        previous = range(level * width, (level + 1) * width)
        inputs += [generator.sample(previous, min(width, 3)) for _ in range(width)]
    return inputs


def build_stencil(width, stage_count):
    inputs = [[]] * width
    for start in range(0, (stage_count - 1) * width, width):
        inputs += [
            sorted(start + (column + offset) % width for offset in (-1, 0, 1))
            for column in range(width)
        ]
    return inputs


def build_k_means(width, iteration_count):
    """Each iteration reads every partition and the previous join."""
    inputs = [[]] * (width + 1)
    for _ in range(iteration_count):
        start = len(inputs)
        inputs += [[partition, start - 1] for partition in range(width)]
        inputs.append(list(range(start, start + width)))
    return inputs


def choose_weighted(generator, weights):
    return generator.choices(list(weights), list(weights.values()))[0]


def generate_graph(generator, scale=1.0):
    """Return a random graph. `scale` multiplies the payloads of at least `_MIN_SCALED_SIZE`."""

    def choose_size(weights):
        size = choose_weighted(generator, weights)
        return int(size * scale) if size >= _MIN_SCALED_SIZE else size

    width = 200 if generator.random() < 0.02 else generator.randint(2, 30)
    shapes = [
        build_chain(min(width, 12)),
        build_fork_join(width),
        build_reduction(width),
        build_layers(min(width, 6), generator=generator),
    ]
    graph = Graph([], choose_weighted(generator, _KIND_WEIGHTS))
    for inputs in generator.choice(shapes):
        duration_s = choose_weighted(generator, {0.0: 50, 0.01: 35, 0.1: 13, 0.5: 2})
        literal_size = choose_size(_LITERAL_SIZE_WEIGHTS) if generator.random() < 0.02 else 0
        size = choose_size(_SIZE_WEIGHTS)
        graph.tasks.append(Task(inputs, size, duration_s, literal_size=literal_size))
    if graph.kind == "failing":
        generator.choice(graph.tasks).function = "raise_error"
    elif graph.kind != "deterministic":
        count = min(len(graph.tasks) // 2, _MAX_NONDETERMINISTIC_TASK_COUNT)
        for task in generator.sample(graph.tasks, count):
            is_returned = graph.kind == "returned"
            task.function = "return_graph" if is_returned else "compute_nondeterministic"
            task.is_checkpoint = graph.kind == "checkpointed"
            task.payload_size = 0 if graph.kind == "inline" else max(task.payload_size, 700)
    return graph


def build_uniform_graph(shape, **task_options):
    """Return a deterministic graph whose task number `n` has the inputs `shape[n]`."""
    return Graph([Task(inputs, **task_options) for inputs in shape])
