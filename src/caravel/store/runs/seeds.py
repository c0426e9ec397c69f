"""The random seeds of a run in which some tasks have the outputs of an earlier run."""

from collections.abc import Iterable, Mapping

from caravel.protocol.plan import RANDOM_SEEDS_SIZE, list_seed_streams
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.store.runs.run import ActiveRun

_POSITION_SIZE = 4
_POSITION_STRIDE = 1 << 18  # Above the position of any task in a plan.
_MAX_POSITION = (1 << 8 * _POSITION_SIZE) - 1


def assign_reuse_seeds(
    run: ActiveRun,
    outputs: Mapping[int, ImportedOutput],
    task_indices: Iterable[int],
    is_returned: bool = False,
) -> None:
    """`outputs` are those that some of `task_indices`, the tasks of one plan, have taken.

    A reused task keeps its earlier seed, so that a restore draws the same numbers. A seeded program
    may now give that seed to another task, which gets an unused position instead. The tasks of a
    returned graph also avoid the seeds of all the outputs that other graphs may take.
    """
    seeds, used_streams = run.record.plan.task_seeds, set[tuple[int, bytes]]()
    for task_index, output in outputs.items():
        own_seed, seed = run.graph.get_random_seed(task_index), output.random_seed
        if len(seed) == _POSITION_SIZE:
            seed = own_seed[:RANDOM_SEEDS_SIZE] + seed
        if len(seed) == RANDOM_SEEDS_SIZE + _POSITION_SIZE:
            used_streams.update(list_seed_streams(seed))
            if seed != own_seed:
                seeds[task_index] = seed
    table_streams = run.reuse_table_streams if is_returned else set()
    for task_index in task_indices if used_streams or table_streams else ():
        if task_index in outputs or not (seed := run.graph.get_random_seed(task_index)):
            continue
        position = int.from_bytes(seed[RANDOM_SEEDS_SIZE:], "little")
        while (
            any(x in used_streams or x in table_streams for x in list_seed_streams(seed))
            and (position := position + _POSITION_STRIDE) <= _MAX_POSITION
        ):
            seed = seed[:RANDOM_SEEDS_SIZE] + position.to_bytes(_POSITION_SIZE, "little")
            seeds[task_index] = seed
