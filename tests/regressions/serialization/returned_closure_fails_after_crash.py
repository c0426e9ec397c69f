"""WRK1, P2: a deterministic run must complete after a worker crash.

A task returns a closure that uses `np.polynomial`. Its pickle lists that submodule only if the
executor has imported it, which NumPy does at the first use. So the output's bytes depend on the
executor's earlier tasks, and a recomputation differs.

With --control, no earlier run uses the executor. The worker still crashes.
"""

import numpy as np
from _recomputation import run_with_crash
from _support import IS_CONTROL, exit_with_verdict

import caravel


@caravel.task
def build_calibration():
    coefficients = np.linspace(0, 1, 200)
    return lambda values: np.polynomial.polynomial.polyval(values, coefficients)


@caravel.task
def apply_calibration(calibration):
    return float(calibration(0.5))


if __name__ == "__main__":
    earlier_node = None if IS_CONTROL else apply_calibration.bind(build_calibration.bind())
    exit_with_verdict("completed", run_with_crash(earlier_node, build_calibration.bind()))
