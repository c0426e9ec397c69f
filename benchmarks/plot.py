"""Draw the plots of docs/performance.md from the measurements in docs/performance.csv."""

import csv
from collections import defaultdict
from pathlib import Path

from matplotlib.figure import Figure
from matplotlib.ticker import FuncFormatter, LogLocator, NullFormatter

DOCS_DIRECTORY = Path(__file__).parents[1] / "docs"
AXIS_LABELS = {
    "slowdown": ("Offered tasks/s", "p99 run slowdown"),
    "scale-out": ("Workers, on separate machines", "Mix tasks/s"),
}


def main() -> None:
    series = defaultdict(list)
    with (DOCS_DIRECTORY / "performance.csv").open() as file:
        for row in csv.DictReader(file):
            series[row["plot"], row["series"]].append((float(row["x"]), float(row["y"])))
    figure = Figure(figsize=(11, 4), layout="constrained")
    axes_by_plot = dict(zip(AXIS_LABELS, figure.subplots(1, len(AXIS_LABELS)), strict=True))
    for (plot_name, label), points in series.items():
        axes_by_plot[plot_name].loglog(*zip(*sorted(points), strict=True), "o-", label=label)
    for plot_name, axes in axes_by_plot.items():
        for axis, label in zip((axes.xaxis, axes.yaxis), AXIS_LABELS[plot_name], strict=True):
            axis.set_label_text(label)
            axis.set_major_locator(LogLocator(subs=(1, 2, 5)))
            axis.set_major_formatter(FuncFormatter(lambda value, _: f"{value:,.0f}"))
            axis.set_minor_formatter(NullFormatter())
        axes.grid(alpha=0.3)
        axes.legend()
    figure.savefig(DOCS_DIRECTORY / "images" / "performance.png", dpi=100)


if __name__ == "__main__":
    main()
