"""Random graphs, and the functions that their tasks compute."""

import enum
import itertools
from dataclasses import dataclass

from caravel.protocol.identifiers import compute_content_blob_id, compute_digest
from caravel.protocol.limits import MIB
from caravel.protocol.plan import Plan, TaskTemplate, pack_indices
from caravel.store.runs.record import RunHeader

RETRY_COUNT = 2


class Behavior(enum.Enum):
    DETERMINISTIC = enum.auto()
    NONDETERMINISTIC = enum.auto()
    FLAKY = enum.auto()  # Raises at most RETRY_COUNT times.
    FAILING = enum.auto()
    KILLS_WORKER = enum.auto()


@dataclass
class Task:
    index: int
    inputs: list[int]
    behavior: Behavior
    is_checkpoint: bool
    output_size: int
    duration_s: float
    execution_count: int = 0
    failure_count: int = 0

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


def _draw_tasks(random):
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
            random.choices(list(Behavior), weights)[0],
            random.random() < checkpoint_rate,
            random.choice([100, 10_000, 10_000, 30 * MIB]),
            random.expovariate(1 / mean_duration_s),
        )
        for index, inputs in enumerate(_draw_inputs(random, random.randint(1, 24)))
    ]


def _pack_rows(rows):
    offsets = itertools.accumulate(map(len, rows), initial=0)
    return pack_indices(offsets), pack_indices(itertools.chain(*rows))


class Workload:
    """One run. Runs share a few code blobs, so that uploads race with garbage collection."""

    def __init__(self, random, tasks=None, user="user"):
        self.run_id = "00" + random.randbytes(13).hex()
        self.header = RunHeader(self.run_id, None, user, 0, random.random() < 0.3)
        self.code_blob_id = compute_content_blob_id(b"code %d" % random.randrange(2))
        self.tasks = tasks or _draw_tasks(random)
        self._successors = [[] for _ in self.tasks]
        for task in self.tasks:
            for index in task.inputs:
                self._successors[index].append(task.index)
        self.output_indices = [
            index
            for index, row in enumerate(self._successors)
            if not row or (tasks is None and random.random() < 0.05)
        ]

    def compute_sequential_digests(self):
        """Return the digest of each task that depends on deterministic functions only."""
        digests = {}
        for task in self.tasks:
            if task.behavior is not Behavior.NONDETERMINISTIC and digests.keys() >= set(
                task.inputs
            ):
                digests[task.index] = task.compute_digest(
                    [digests[index] for index in task.inputs], None
                )
        return digests

    def build_plan(self):
        input_offsets, input_indices = _pack_rows([task.inputs for task in self.tasks])
        successor_offsets, successor_indices = _pack_rows(self._successors)
        empty_offsets = pack_indices([0] * (len(self.tasks) + 1))
        return Plan(
            task_count=len(self.tasks),
            templates=[
                TaskTemplate("function", self.code_blob_id, None, RETRY_COUNT, None, is_checkpoint)
                for is_checkpoint in (False, True)
            ],
            template_indices=pack_indices(task.is_checkpoint for task in self.tasks),
            input_offsets=input_offsets,
            input_indices=input_indices,
            successor_offsets=successor_offsets,
            successor_indices=successor_indices,
            argument_offsets=empty_offsets,
            arguments=b"",
            literal_offsets=empty_offsets,
            literal_indices=b"",
            literal_blob_ids=[],
            output_indices=pack_indices(self.output_indices),
            inline_blobs={},
            stored_blob_ids=[self.code_blob_id],
            metadata=b"",
        )
