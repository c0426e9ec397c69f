"""One run's tasks with their durations and sizes, and its form as a keyed graph."""

import uuid
from dataclasses import dataclass
from types import ModuleType
from typing import Any

import xxhash

from benchmarks.workloads import functions
from benchmarks.workloads.functions import compute_payload
from benchmarks.workloads.shapes import Shape, compute_depths, list_sinks

Graph = dict[tuple[str, int], tuple[Any, ...]]

HASH_BLOCK_SIZE = 128 * 1024


@dataclass(frozen=True)
class Workflow:
    """The tasks without a successor are the outputs."""

    shape: Shape
    durations_s: list[float]
    sizes: list[int]
    seed: int
    has_steps: bool = False  # Each depth has its own function, which returns an array.

    def build_graph(self, module: ModuleType = functions) -> Graph:
        keys = generate_keys(len(self.shape))
        depths = compute_depths(self.shape) if self.has_steps else None
        graph: Graph = {}
        for index, inputs in enumerate(self.shape):
            duration_s = self.durations_s[index]
            if depths:
                call = getattr(module, functions.STEP_NAMES[depths[index]]), duration_s
            elif duration_s:
                call = module.simulate_task, duration_s
            else:
                call = (module.compute_payload,)
            input_keys = map(keys.__getitem__, inputs)
            graph[keys[index]] = (*call, self.sizes[index], self.seed + index, *input_keys)
        return graph

    def compute_checksum(self, outputs: list[Any]) -> int | None:
        return compute_checksum(*outputs)

    def compute_expected_checksum(self) -> int:
        """Evaluate the tasks sequentially, without their sleeps.

        A payload repeats one 8-byte word. Only that is kept: a full-size layer can exceed memory.
        """
        words: list[int] = []
        for index, inputs in enumerate(self.shape):
            word = self.seed + index
            for input_index in inputs:
                word = hash_repeated_word(words[input_index], self.sizes[input_index], word)
            words.append(word)
        checksum = 0
        for index in list_sinks(self.shape):
            checksum = hash_repeated_word(words[index], self.sizes[index], checksum)
        return checksum

    def compute_critical_path_s(self) -> float:
        finish_times: list[float] = []
        for inputs, duration_s in zip(self.shape, self.durations_s, strict=True):
            finish_times.append(max(map(finish_times.__getitem__, inputs), default=0) + duration_s)
        return max(finish_times)

    def compute_linked_path_s(self, link_rate: float, worker_slot_count: int) -> float:
        """Estimate the critical path of the run alone, on links of `link_rate` bytes per second.

        A join with more inputs than a worker has slots computes or receives each of them. An output
        of the run is sent once. All other transfers are free.
        """
        finish_times: list[float] = []
        for inputs, duration_s in zip(self.shape, self.durations_s, strict=True):
            start_s = max(map(finish_times.__getitem__, inputs), default=0)
            if len(inputs) > worker_slot_count:
                first_start_s = min(finish_times[i] - self.durations_s[i] for i in inputs)
                gathering_s = self._compute_gathering_s(inputs, link_rate, worker_slot_count)
                start_s = max(start_s, first_start_s + gathering_s)
            finish_times.append(start_s + duration_s)
        return max(finish_times[i] + self.sizes[i] / link_rate for i in list_sinks(self.shape))

    def _compute_gathering_s(self, inputs: list[int], link_rate: float, slot_count: int) -> float:
        """The join's worker computes the inputs with the most bytes per second of slot time."""
        computing_s, receiving_s = 0.0, sum(self.sizes[index] for index in inputs) / link_rate
        best_s = receiving_s
        for index in sorted(inputs, key=lambda index: self.durations_s[index] / self.sizes[index]):
            computing_s += self.durations_s[index] / slot_count
            receiving_s -= self.sizes[index] / link_rate
            best_s = min(best_s, max(computing_s, receiving_s))
        return best_s


def generate_keys(task_count: int) -> list[tuple[str, int]]:
    # Dask identifies tasks by key across all runs, and groups them by the key's name.
    name = f"task-{uuid.uuid4().hex}"
    return [(name, index) for index in range(task_count)]


def compute_checksum(*payloads: bytes) -> int:
    return int.from_bytes(compute_payload(8, 0, *payloads), "little")


def hash_repeated_word(word: int, size: int, seed: int) -> int:
    """Hash the payload of `size` bytes that repeats `word`, one cache-sized block at a time."""
    block = compute_payload(min(size, HASH_BLOCK_SIZE), word)
    block_count, remainder_size = divmod(8 * max(size // 8, 1), len(block))
    hasher = xxhash.xxh3_64(block[:remainder_size], seed)
    for _ in range(block_count):
        hasher.update(block)
    return hasher.intdigest()


def create_noop_workflow(shape: Shape, seed: int) -> Workflow:
    return Workflow(shape, [0.0] * len(shape), [8] * len(shape), seed)
