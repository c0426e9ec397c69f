"""The random seeds of a run in which some tasks have the outputs of an earlier run."""

from collections.abc import Iterable, Mapping

from caravel.protocol.plan import RANDOM_SEEDS_SIZE
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.store.runs.run import ActiveRun

_POSITION_SIZE = 4
_GENERATOR_SEED_SIZE = 8
_POSITION_STRIDE = 1 << 18  # Above the position of any task in a plan.
_MAX_POSITION = (1 << 8 * _POSITION_SIZE) - 1


def assign_reuse_seeds(
    run: ActiveRun, outputs: Mapping[int, ImportedOutput], task_indices: Iterable[int]
) -> None:
    """`outputs` are those that some of `task_indices`, the tasks of one plan, have taken.

    A reused task keeps its earlier seed, so that a restore draws the same numbers. A seeded program
    may now give that seed to another task, which gets an unused position instead.
    """
    seeds, used_streams = run.record.plan.task_seeds, set[tuple[int, bytes]]()
    for task_index, output in outputs.items():
        own_seed, seed = run.graph.get_random_seed(task_index), output.random_seed
        if len(seed) == _POSITION_SIZE:
            seed = own_seed[:RANDOM_SEEDS_SIZE] + seed
        if len(seed) == RANDOM_SEEDS_SIZE + _POSITION_SIZE:
            used_streams.update(_list_streams(seed))
            if seed != own_seed:
                seeds[task_index] = seed
    for task_index in task_indices if used_streams else ():
        if task_index in outputs or not (seed := run.graph.get_random_seed(task_index)):
            continue
        position = int.from_bytes(seed[RANDOM_SEEDS_SIZE:], "little")
        while (
            not used_streams.isdisjoint(_list_streams(seed))
            and (position := position + _POSITION_STRIDE) <= _MAX_POSITION
        ):
            seed = seed[:RANDOM_SEEDS_SIZE] + position.to_bytes(_POSITION_SIZE, "little")
            seeds[task_index] = seed


def _list_streams(seed: bytes) -> list[tuple[int, bytes]]:
    """A program may seed only one of the generators."""
    return [
        (offset, seed[offset : offset + _GENERATOR_SEED_SIZE] + seed[RANDOM_SEEDS_SIZE:])
        for offset in range(0, RANDOM_SEEDS_SIZE, _GENERATOR_SEED_SIZE)
    ]
