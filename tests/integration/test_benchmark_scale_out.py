"""`benchmarks.scale_out` on loopback addresses, each of which stands for a machine."""

import contextlib
import json
import socket
import subprocess
import sys
from pathlib import Path

from benchmarks.harness.measurement import Measurement

PROJECT_DIRECTORY = Path(__file__).parents[2]
ROLES = "coordinator", "store", "store", "store", "worker", "worker", "client"
OPTIONS = (
    "--mix rasters --rate 40 --duration 2 --max-run-size 31 --scale 0.01 --seed 1 --slots 16 "
    "--clients 1 --shards 1 --fault none --memory-limit 256MiB --key test"
)


def test_machines_record_a_checked_measurement_and_delete_their_data(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
    subnet = f"127.{port // 256}.{port % 256}"  # Concurrent tests get different addresses.
    record_file = tmp_path / "run.record"
    command = [sys.executable, "-m", "benchmarks.scale_out", *OPTIONS.split()]
    command += [f"--coordinator={subnet}.1", f"--machines={len(ROLES) - 1}"]
    command += [f"--directory={tmp_path}", f"--record={record_file}"]
    with contextlib.ExitStack() as stack:
        processes = []
        for index, role in enumerate(ROLES, start=1):
            arguments = [*command, f"--role={role}", f"--host={subnet}.{index}"]
            processes.append(
                stack.enter_context(subprocess.Popen(arguments, cwd=PROJECT_DIRECTORY))
            )
            stack.callback(processes[-1].kill)
        assert [process.wait() for process in processes] == [0] * len(ROLES)

    assert list(tmp_path.iterdir()) == [record_file]
    measurement = Measurement.load(record_file)
    assert sorted(machine.role for machine in measurement.machines) == sorted(ROLES[1:])
    for outcome in measurement.outcomes:
        tasks = outcome.tasks
        times_ms = zip(tasks.started_ms, tasks.finished_ms, tasks.nominal_ms, strict=True)
        # Wrongly matched tasks would have run for less than their nominal durations.
        assert all(end_ms - start_ms >= nominal_ms - 2 for start_ms, end_ms, nominal_ms in times_ms)
    command = [sys.executable, "-m", "benchmarks.time_table", "--json", record_file]
    figures = json.loads(subprocess.check_output(command, cwd=PROJECT_DIRECTORY))["run"]
    assert figures["run_count"] > 1
    assert figures["errors"] == {}
    assert 1 <= figures["limit_slowdown"]["p50"] <= figures["slowdown"]["p50"]
