"""Print the table of where the time goes, with a column for each recorded measurement.

`benchmarks.mix` and `benchmarks.scale_out` write such a file with `--record`.
"""

import argparse
import json
import string
from pathlib import Path
from typing import Any

from benchmarks.harness.measurement import Measurement
from benchmarks.harness.mix_report import print_figures, summarize_measurement
from benchmarks.harness.table_figures import compute_table_figures, summarize_latencies

# Each row's label, the path to its figures, and the template of a cell.
PERCENTILES = "{p50:.2f} / {p99:.2f}"
DELAYS = "{run_count}; {p50:.1f} / {max:.1f}"
STAGE_TIMES = "{0:.1f} / {1:.1f} / {2:.1f}"
UTILIZATIONS = "{cpu:.0%}, {sending:.0%} / {receiving:.0%}, {disk:.0%}, {steal:.0%}"
PATH_ROWS = [
    ("functions; beyond their durations", "{execute:.2f}; {slow_function:.2f}"),
    ("Waiting for a slot; at fan-outs", "{queue:.2f}; {queue_at_fan_outs:.2f}"),
    ("Waiting for an executor (0.5.0 counts it in the row above)", "{executor:.2f}"),
    (
        "Fetching; at reductions; at fan-outs",
        "{fetch:.2f}; {fetch_at_reductions:.2f}; {fetch_at_fan_outs:.2f}",
    ),
    ("Loading code and inputs", "{load:.2f}"),
    ("Saving results", "{save:.2f}"),
    ("Commits; recovery; the client", "{commit:.2f}; {recovery:.2f}; {client:.2f}"),
]
ROWS = [
    ("Runs; offered slot time", "", "{run_count}; {offered_slot_fraction:.0%}"),
    ("Failed, wrong or unfinished runs", "", "{errors}"),
    ("Latency, p50 / p99, s", "latency_s", PERCENTILES),
    ("Limit, p50 / p99, s", "limit_s", PERCENTILES),
    ("**Slowdown, p50 / p99**", "slowdown", f"**{PERCENTILES}**"),
    ("Slowdown, p90 / maximum", "slowdown", "{p90:.2f} / {max:.2f}"),
    ("The limit's slowdown", "limit_slowdown", PERCENTILES),
    ("Ideal slowdown, without links", "ideal_slowdown", PERCENTILES),
    ("Runs active when workers stopped; their delay, p50 / maximum, s", "outages.worker", DELAYS),
    ("Likewise, when store machines stopped", "outages.store", DELAYS),
    ("A worker's mean link, MB/s", "link_mb_per_s", "{0:.0f}"),
    (
        "**Wide runs:** when 50% / 90% / all of a stage's workers had finished, s",
        "wide_runs",
        "{count} runs of {min_task_count} tasks or more",
    ),
    ("First wide stage", "wide_runs.stage_times_s.first_wide", STAGE_TIMES),
    ("Last wide stage", "wide_runs.stage_times_s.last_wide", STAGE_TIMES),
    ("First merge", "wide_runs.stage_times_s.first_merge", STAGE_TIMES),
    ("The run's end; its critical path", "wide_runs", "{latency_s:.1f}; {critical_path_s:.1f}"),
    ("The last chain was last because of", "wide_runs", "{last_chain_causes}"),
    ("**Slot time:** in functions", "slot_time", "{functions:.0%}"),
    ("Idle while a task fetches", "slot_time", "{idle_while_fetching:.0%}"),
    ("Idle while tasks wait elsewhere", "slot_time", "{idle_while_tasks_wait:.0%}"),
    ("Idle with no task ready", "slot_time", "{idle_without_tasks:.0%}"),
    ("Functions' time over their durations", "function_slowdown", "{0:.3f}"),
    ("**Workers:** CPU, link out / in, disk, steal", "machines.worker", UTILIZATIONS),
    ("Their maxima", "machines.worker", UTILIZATIONS.replace("{", "{max_")),
    ("Store machines", "machines.store", UTILIZATIONS),
    ("Their maxima", "machines.store", UTILIZATIONS.replace("{", "{max_")),
    ("Client machines", "machines.client", UTILIZATIONS),
    ("The one machine", "machines.machine", UTILIZATIONS),
    *(
        (f"**{title}, s:** {label}" if index == 0 else label, path, template)
        for title, path in [("Mean critical path", "mean_path_s"), ("Slowest 2%", "slowest_path_s")]
        for index, (label, template) in enumerate(PATH_ROWS)
    ),
    (
        "**Share of all delays on the worst machine; on the worst six**",
        "delay_shares",
        "{worst:.0%}; {worst_six:.0%}",
    ),
    (
        "The worst machine: steal, link in MB/s",
        "delay_shares.worst_machine",
        "{host}: {steal:.0%}, {link_mb_per_s:.0f}",
    ),
    (
        "MB per task, divided by the scale: fetched; on workers' links; on the store's",
        "per_task",
        "{fetched_mb:.1f}; {worker_link_mb:.1f}; {store_link_mb:.1f}",
    ),
    (
        "Worker-leader messages per task; CPU ms per task",
        "per_task",
        "{messages:.1f}; {cpu_ms:.1f}",
    ),
]


class CellFormatter(string.Formatter):
    """Formats a missing figure as a dash, and a dict as its counts."""

    def get_value(self, key: int | str, args: Any, kwargs: Any) -> Any:
        return args[key] if isinstance(key, int) else kwargs.get(key)

    def format_field(self, value: Any, format_spec: str) -> str:
        if isinstance(value, dict):
            return ", ".join(f"{name} {count}" for name, count in value.items() if count) or "0"
        return "-" if value is None else format(value, format_spec)


def format_cell(figures: dict[str, Any], path: str, template: str) -> str:
    value: Any = figures
    for name in filter(None, path.split(".")):
        if (value := value.get(name)) is None:
            return ""
    if isinstance(value, dict):
        return CellFormatter().vformat(template, (), value)
    return CellFormatter().vformat(template, value if isinstance(value, list) else [value], {})


def format_table(columns: dict[str, dict[str, Any]]) -> str:
    """Return Markdown. `columns` maps each title to a result of `compute_table_figures`."""
    rows = [["", *columns], ["---"] * (len(columns) + 1)]
    for label, path, template in ROWS:
        cells = [format_cell(figures, path, template) for figures in columns.values()]
        if any(cells):
            rows.append([label, *cells])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--pool", action="store_true", help="add a column with all files' runs")
    formats = parser.add_mutually_exclusive_group()
    formats.add_argument("--json", action="store_true", help="instead of Markdown")
    formats.add_argument(
        "--details",
        action="store_true",
        help="instead: counters, faults, the slowest runs and the ends of the nodes' logs",
    )
    options = parser.parse_args()
    measurements = {str(path): Measurement.load(path) for path in options.files}
    if options.details:
        for name, measurement in measurements.items():
            logs = {item.host: item.log_text for item in measurement.machines if item.log_text}
            print_figures({"file": name, **summarize_measurement(measurement), "logs": logs})
        return
    if len({path.stem for path in options.files}) == len(measurements):
        measurements = {Path(name).stem: item for name, item in measurements.items()}
    columns = {name: compute_table_figures(item) for name, item in measurements.items()}
    if options.pool:
        columns["Pooled"] = summarize_latencies(list(measurements.values()))
    print(json.dumps(columns, indent=1) if options.json else format_table(columns))


if __name__ == "__main__":
    main()
