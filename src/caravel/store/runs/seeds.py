"""The random seeds of a run in which some tasks have the outputs of an earlier run.

A seed ends with a position. Each plan takes its positions from one block, normally block 0.
"""

from collections.abc import Iterable, Mapping

from caravel.protocol.plan import RANDOM_SEEDS_SIZE, build_task_seed, list_seed_streams
from caravel.protocol.run_data_messages import ImportedOutput
from caravel.protocol.time_slices import (
    iterate_in_slices,
)
from caravel.store.runs.record import RunRecord
from caravel.store.runs.run import ActiveRun

_POSITION_SIZE = 4
_POSITION_STRIDE = 1 << 18  # Only a plan with more items than this has higher positions.
_MAX_POSITION = (1 << 8 * _POSITION_SIZE) - 1
_BLOCK_COUNT = _MAX_POSITION // _POSITION_STRIDE + 1


def find_unused_seed_block(record: RunRecord, task_indices: Iterable[int]) -> int:
    """Return the block for the returned graphs of a run that reuses `task_indices` of `record`.

    The result of a returned graph is reused without its tasks. While their seeds derive from that
    of their parent, reserving the parent's seed is enough. Otherwise a later block avoids them all.
    """
    plan = record.plan
    block_indices = [
        _get_position(plan.task_seeds[index]) // _POSITION_STRIDE
        for index in plan.task_seeds.keys() & task_indices
        if index >= plan.task_count and (commit := record.commits[index]) and commit.drawn_mask
    ]
    if not (block_indices or plan.seed_block_index):
        return 0
    return (max([plan.seed_block_index, *block_indices]) + 1) % _BLOCK_COUNT


def _get_position(seed: bytes) -> int:
    return int.from_bytes(seed[RANDOM_SEEDS_SIZE:], "little")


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
    for task_index, output in iterate_in_slices(outputs.items()):
        own_seed, seed = run.graph.get_random_seed(task_index), output.random_seed
        if len(seed) == _POSITION_SIZE:
            seed = own_seed[:RANDOM_SEEDS_SIZE] + seed
        if len(seed) == RANDOM_SEEDS_SIZE + _POSITION_SIZE:
            used_streams.update(list_seed_streams(seed))
            if seed != own_seed:
                seeds[task_index] = seed
    table_streams = run.reuse_table_streams if is_returned else set()
    offset = run.record.plan.seed_block_index % _BLOCK_COUNT * _POSITION_STRIDE * is_returned
    task_indices = task_indices if used_streams or table_streams or offset else ()
    own_seeds = {
        x: run.graph.get_random_seed(x) for x in iterate_in_slices(task_indices) if x not in outputs
    }
    max_position = max(map(_get_position, own_seeds.values()), default=0)
    stride = (max_position // _POSITION_STRIDE + 1) * _POSITION_STRIDE
    for task_index, seed in iterate_in_slices(own_seeds.items()):
        own_position = _get_position(seed)
        for position in range(own_position + offset, _MAX_POSITION + 1, stride) if seed else ():
            if position != own_position:
                seed = seeds[task_index] = build_task_seed(seed[:RANDOM_SEEDS_SIZE], position)
            if not any(x in used_streams or x in table_streams for x in list_seed_streams(seed)):
                break
