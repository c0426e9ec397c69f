"""NumExpr: its pool of threads."""

import sys

from caravel.serialization.adapters.interface import LibraryAdapter


def _count_threads() -> int:
    """NumExpr starts a new pool when the process ID changes. One thread needs no pool."""
    thread_count: int = sys.modules["numexpr"].get_num_threads()
    return thread_count if thread_count > 1 else 0


ADAPTER = LibraryAdapter(
    count_fork_safe_threads=_count_threads,
)
