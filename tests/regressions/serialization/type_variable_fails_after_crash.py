"""WRK1, P2: a deterministic run must complete after a worker crash.

A task returns a closure that is annotated with a script's `TypeVar`. Its pickle has a random
tracking ID of cloudpickle, which each executor generates anew. So a recomputation differs.

With --control, the annotation is `float`. The worker still crashes.
"""

from typing import TypeVar

from _recomputation import run_with_crash
from _support import IS_CONTROL, exit_with_verdict

import caravel

Value = float if IS_CONTROL else TypeVar("Value")


@caravel.task
def build_scaler():
    gains = [index / 7 for index in range(200)]

    def scale_value(value: Value, band: int) -> Value:
        return value * gains[band]

    return scale_value


if __name__ == "__main__":
    exit_with_verdict("completed", run_with_crash(None, build_scaler.bind()))
