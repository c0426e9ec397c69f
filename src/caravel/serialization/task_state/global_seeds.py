"""Finds the global generators that the client has seeded. Its seed cannot apply to tasks."""

import random
import sys
import traceback
from typing import Any

from caravel.serialization.context.user_code import is_user_file
from caravel.serialization.task_state.installed_changes import list_programs


def get_numpy_generator() -> Any:
    return getattr(sys.modules.get("numpy.random.mtrand"), "_rand", None)


def has_numpy_seed() -> bool:
    """`numpy.random.seed` discards the seed sequence of the global generator."""
    generator = get_numpy_generator()
    return generator is not None and generator._bit_generator._seed_seq is None


def list_seeded_generators() -> list[object]:
    """`random.seed` leaves no trace, so a call counts if it is at a top level or in a caller."""
    programs = [item for item in list_programs() if "seed" in item.names]
    generators = [get_numpy_generator()] if programs and has_numpy_seed() else []
    has_run = bool(generators) or any(
        is_user_file(frame.f_code.co_filename) and {"random", "seed"} <= {*frame.f_code.co_names}
        for frame, _ in traceback.walk_stack(sys._getframe())
    )
    if any(
        path.names == ("random", "seed") and (has_run or path not in item.closure_paths)
        for item in programs
        for path in item.paths
    ):
        generators.append(vars(random)["_inst"])
    return generators
