# marks: slow
"""A cached function that a cached loader has already called changes the task's option again.

The control calls `configure_reports` directly first, so its change is repeated only once.
"""

import functools

import pandas as pd
from _support import IS_CONTROL, call_directly, exit_with_verdict, start_value_client

import caravel


@functools.cache
def configure_reports():
    pd.set_option("display.precision", 2)


@functools.cache
def load_areas():
    configure_reports()
    return pd.Series([1.23456789, 2.3456789, 3.456789])


def format_table(series):
    configure_reports()
    return series.to_string(index=False)


def report_area(index):
    if IS_CONTROL:
        configure_reports()
    areas = load_areas()
    with pd.option_context("display.precision", 5):
        return format_table(areas.iloc[[index]])


expected = [call_directly(report_area, index) for index in range(3)]
with start_value_client() as client:
    got = client.submit(caravel.task(report_area).map(range(3))).result(timeout=120)
exit_with_verdict(expected, got)
