"""Decides how the tasks of a plan name the literals of their functions, and which are relayed."""

import itertools
from collections import Counter
from collections.abc import Sequence

from caravel.graph.functions import FunctionTable
from caravel.protocol.content_messages import is_worth_relaying
from caravel.protocol.limits import LITERAL_PACK_SIZE
from caravel.protocol.literal_lists import MAX_LISTED_LITERAL_COUNT, encode_literal_list
from caravel.serialization.task_state.capture import FunctionCapture

# A list costs each worker one more read, and the plan as much as nine tasks' indices.
_MIN_LISTED_LITERAL_COUNT = 8
_MIN_LIST_TASK_COUNT = 16


def build_literal_lists(functions: FunctionTable) -> dict[FunctionCapture, bytes]:
    """Return the lists of the functions whose literals are too many to name in each task."""
    captures = [
        capture
        for capture in functions.data
        if _MIN_LISTED_LITERAL_COUNT <= len(capture.literals) <= MAX_LISTED_LITERAL_COUNT
    ]
    task_counts = Counter(item.capture for item in functions.bindings) if captures else Counter()
    return {
        capture: encode_literal_list(item.blob_id for item in capture.literals)
        for capture in captures
        if task_counts[capture] >= _MIN_LIST_TASK_COUNT
    }


def select_relaying_tasks(
    literal_sizes: Sequence[int], literal_indices: Sequence[Sequence[int]]
) -> list[int]:
    """Return the indices of the tasks that read a large literal which other workers may have."""
    if max(literal_sizes, default=0) <= LITERAL_PACK_SIZE:
        return []
    relayed_indices = {
        index
        for index, reader_count in Counter(itertools.chain.from_iterable(literal_indices)).items()
        if is_worth_relaying(literal_sizes[index], reader_count)
    }
    return [x for x, row in enumerate(literal_indices) if not relayed_indices.isdisjoint(row)]
