"""`caravel result --json` prints times as bare integers or without ISO 8601, and NaN as `NaN` (CLI4).

With --control, the same times and NaN are in a plain array and a dataclass.
"""

import json
import sys

from _pipeline import start_pipeline_cluster, submit_pipeline
from _support import IS_CONTROL, report_outcome

PIPELINE = """
import dataclasses

import attrs
import numpy as np
import pandas as pd

import caravel


@attrs.define
class AttrsStatistics:
    mean: float


@dataclasses.dataclass
class Statistics:
    mean: float


@caravel.task
def summarize(is_control):
    times = np.array(["2026-05-01T10:30:00"], "datetime64[ns]")
    if is_control:
        return [[(times[0], 0.5)], {times[0].astype("M8[s]").item().isoformat(): 0.5}, Statistics(np.nan)]
    records = pd.DataFrame({"time": times, "ndvi": [0.5]}).to_records(index=False)
    return [records, pd.Series([0.5], index=times), AttrsStatistics(np.nan)]


def build_graph(is_control: bool):
    return summarize.bind(is_control)
"""


def main():
    with start_pipeline_cluster(PIPELINE) as cluster:
        run_id = submit_pipeline(cluster, "build_graph", str(IS_CONTROL).lower())
        got = json.loads(cluster.run_command("result", run_id, "--json").stdout)
    expected = [[["2026-05-01T10:30:00", 0.5]], {"2026-05-01T10:30:00": 0.5}, {"mean": None}]
    return report_outcome(json.dumps(expected), json.dumps(got), got == expected)


if __name__ == "__main__":
    sys.exit(main())
