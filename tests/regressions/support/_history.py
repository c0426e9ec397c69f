"""Helpers for shards whose history file is ahead of their log."""

import os

from _support import HANG_TIMEOUT_S, wait_until

import caravel
from caravel.cluster.inspection import probe_metrics
from caravel.configuration.cluster_file import load_cluster_config


def wait_for_snapshots(client, machines):
    """Write 18 MB of log. Without a snapshot, a start rebuilds the history from the log."""
    for _ in range(5):
        client.submit([caravel.task(os.urandom).bind(3600) for _ in range(1000)]).result(
            HANG_TIMEOUT_S
        )
    for machine in machines:
        wait_until(lambda: _has_snapshot(machine), description="a snapshot")


def _has_snapshot(machine):
    """The snapshot's directory appears before the log refers to it, so ask the replica."""
    credentials = load_cluster_config(machine.cluster_file).credentials
    reports = probe_metrics([machine.address], credentials).values()
    return any(report.values["store_snapshot_index"] for report in reports)


def complete_runs(client, run_count):
    runs = [client.submit(caravel.task(abs).bind(-7)) for _ in range(run_count)]
    assert all(run.result(HANG_TIMEOUT_S) == 7 for run in runs)


def count_readable_runs(client, run_count):
    """Submit runs, and return how many of the confirmed ones have their result."""
    readable_count = 0
    for _ in range(run_count):
        run = client.submit(caravel.task(abs).bind(-7))
        try:
            run.wait(HANG_TIMEOUT_S)
            readable_count += client.get_run(run.id).result(HANG_TIMEOUT_S) == 7
        except caravel.CaravelError as error:
            print(repr(error))
    return readable_count
