"""`caravel submit` passes a string, with no error, where it cannot resolve an annotation (CLI3).

The file has `from __future__ import annotations`. One function is a `functools.partial`, and the
other's `date` is imported under `TYPE_CHECKING`. With --control, the file lacks that future
import and imports `date` at run time.
"""

import json
import sys

from _pipeline import start_pipeline_cluster, submit_pipeline
from _support import IS_CONTROL, report_outcome

HEADER = """
from __future__ import annotations
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from datetime import date
"""
BODY = """
import datetime
import enum
import functools

import caravel


class Product(enum.Enum):
    CROP = "crop"
    FLOOD = "flood"


@caravel.task
def select_model(product, resolution):
    return "flood model" if product is Product.FLOOD else "crop model"


@caravel.task
def count_scenes(day):
    return {datetime.date(2026, 5, 1): 12}.get(day, 0)


def build_map(product: Product, resolution: int):
    return select_model.bind(product, resolution)


build_preview = functools.partial(build_map, resolution=100)


def build_count(day: date):
    return count_scenes.bind(day)
"""


def main():
    header = "from datetime import date\n" if IS_CONTROL else HEADER
    got = []
    with start_pipeline_cluster(header + BODY) as cluster:
        for arguments in (("build_preview", "flood"), ("build_count", "2026-05-01")):
            try:
                run_id = submit_pipeline(cluster, *arguments)
            except RuntimeError:
                got.append("refused")
            else:
                got.append(json.loads(cluster.run_command("result", run_id, "--json").stdout))
    expected = ["flood model", 12]
    is_correct = all(
        value in (correct, "refused") for value, correct in zip(got, expected, strict=False)
    )
    return report_outcome(f"{expected}, or a refusal", got, is_correct)


if __name__ == "__main__":
    sys.exit(main())
