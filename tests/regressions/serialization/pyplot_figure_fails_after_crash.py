"""VAL15, WRK1: an output's bytes must not depend on the process that built a figure.

A task returns a figure of `pyplot.subplots()`. Its pickle has the figure's number, which counts
the figures that earlier tasks of the executor have created. So a recomputation differs.

With --control, no earlier run uses the executor. The worker still crashes.
"""

import matplotlib
import matplotlib.pyplot as plt
from _recomputation import run_with_crash
from _support import IS_CONTROL, exit_with_verdict

import caravel

matplotlib.use("agg")


@caravel.task
def plot_levels(levels):
    figure, axes = plt.subplots()
    axes.plot(levels)
    return figure


if __name__ == "__main__":
    earlier_node = None if IS_CONTROL else plot_levels.bind([3, 1, 2])
    exit_with_verdict("completed", run_with_crash(earlier_node, plot_levels.bind([1, 2, 3])))
