"""One machine's part in a measurement: it runs workers, replicas or clients, and samples itself."""

import argparse
import contextlib
import random
import socket
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from multiprocessing.connection import Connection
from pathlib import Path

import psutil

from benchmarks.engines.caravel_clusters import list_node_processes
from benchmarks.fleet.outages import stop_nodes_until
from benchmarks.fleet.records import (
    CLUSTER_FILE_NAME,
    LINK_TEST_DURATION_S,
    SETUP_TIMEOUT_S,
    Assignment,
    MachineResult,
    Registration,
    extract_archive,
    limit_time,
)
from benchmarks.fleet.rendezvous import join_coordinator, receive_record, send_record
from benchmarks.harness.load import (
    ClientPool,
    collect_outcomes,
    compute_expected_checksums,
    sleep_until,
    submit_arrivals,
)
from benchmarks.harness.machines import Machine, MachineMeter
from benchmarks.harness.resources import CpuMeter
from benchmarks.link_rate import measure_link_mb_per_s
from benchmarks.touch_memory import hold_touched_memory
from benchmarks.workloads import task_time
from benchmarks.workloads.options import prepare_arrivals, split_arrivals

PROBE_COUNT = 25
MAX_LOG_LENGTH = 4000
TOUCH_TIMEOUT_S = 8  # A slower machine does not delay the others.


def run_machine(options: argparse.Namespace, directory: Path) -> None:
    machine = Machine(options.role, options.host, {}, probe_s=measure_median_probe_s())
    with limit_time("join", 2 * SETUP_TIMEOUT_S):
        connection, clock_offset_s = join_coordinator(options.coordinator, options.key.encode())
        if options.set_clock:
            time.clock_settime(time.CLOCK_REALTIME, time.time() + clock_offset_s)
        send_record(connection, Registration(machine.role, machine.host, machine.probe_s))
        assignment = receive_record(connection, Assignment)
    # The coordinator ends each step sooner. This bound applies if it is lost in silence.
    timeout_s = 4 * SETUP_TIMEOUT_S + options.duration + 2 * options.timeout
    with connection, limit_time("measure", timeout_s):
        extract_archive(assignment.archive, directory)
        machine.link_mb_per_s = options.link_mb_per_s
        if not options.link_mb_per_s:
            machine.link_mb_per_s = measure_link_mb_per_s(
                (options.host, options.port - 1),
                assignment.link_peers,
                assignment.link_test_time,
                LINK_TEST_DURATION_S,
            )
        run_role = run_clients if options.role == "client" else run_nodes
        run_role(options, directory, connection, assignment, machine)


def measure_median_probe_s() -> float:
    samples_s = []
    for _ in range(PROBE_COUNT):
        time.sleep(task_time.SLICE_S)  # A task, too, starts on an idle core.
        samples_s.append(task_time.measure_probe_s())
    return statistics.median(samples_s)


def wait_for_start_time(
    options: argparse.Namespace, connection: Connection, machine: Machine
) -> float:
    with hold_touched_memory(options.touch_memory, TOUCH_TIMEOUT_S):
        send_record(connection, machine.link_mb_per_s)
        return receive_record(connection, float)


@contextlib.contextmanager
def measure_machine(
    machine: Machine, start_time: float, list_roles: Callable[[], dict[int, str]]
) -> Iterator[None]:
    address = socket.gethostbyname(machine.host)
    interfaces = psutil.net_if_addrs().items()
    names = [name for name, items in interfaces if address in (item.address for item in items)]
    [interface] = names or ["lo"]  # Only the first loopback address is listed.
    sleep_until(start_time)
    cpu_meter = CpuMeter(list_roles())
    with MachineMeter() as meter:
        yield
    cpu_meter.stop(list_roles())
    machine.series = meter.series | meter.link_series[interface]
    machine.cpu_s = cpu_meter.totals_s
    machine.busiest_process_cpu_s = max(cpu_meter.process_totals_s.values(), default=0.0)


def run_clients(
    options: argparse.Namespace,
    directory: Path,
    connection: Connection,
    assignment: Assignment,
    machine: Machine,
) -> None:
    options.workers = assignment.worker_count
    with prepare_arrivals(options, assignment.role_count, assignment.reference_probe_s) as arrivals:
        shares = split_arrivals(arrivals, options.clients * assignment.role_count)
        shares = shares[assignment.role_index :: assignment.role_count]
        clients = ClientPool(submit_arrivals, options, str(directory / CLUSTER_FILE_NAME), shares)
        clients.receive_from_all()
        own_arrivals = [arrival for share in shares for arrival in share]
        with compute_expected_checksums(own_arrivals) as expected_checksums:
            start_time = wait_for_start_time(options, connection, machine)
            clients.send_to_all(start_time)
            roles = dict.fromkeys(clients.process_ids, "client")
            with measure_machine(machine, start_time, lambda: roles):
                clients.receive_from_all()
                send_record(connection, None)
                connection.recv_bytes()
            outcomes = collect_outcomes(clients, expected_checksums)
    send_record(connection, MachineResult(machine, outcomes=outcomes))


def run_nodes(
    options: argparse.Namespace,
    directory: Path,
    connection: Connection,
    assignment: Assignment,
    machine: Machine,
) -> None:
    commands = [["store", f"--shard={i}", f"--replica={j}"] for i, j in assignment.replicas]
    if options.role == "worker":
        commands.append(list_worker_arguments(options, assignment))
    fault_times = []

    def list_roles() -> dict[int, str]:
        return list_node_processes(supervisor_ids)

    def inject_faults() -> None:
        if outage := assignment.outage:
            sleep_until(start_time + outage.start_s)
            stop_nodes_until(supervisor_ids, start_time + outage.end_s)
        for offset_s in assignment.kill_offsets_s:
            sleep_until(start_time + offset_s)
            process_id = random.choice(list(list_roles()))
            fault_times.append(time.time())
            psutil.Process(process_id).kill()

    with start_supervisors(directory, commands) as supervisor_ids:
        start_time = wait_for_start_time(options, connection, machine)
        threading.Thread(target=inject_faults, daemon=True).start()
        with measure_machine(machine, start_time, list_roles):
            connection.recv_bytes()
        machine.log_text = read_log_tail(directory)
        send_record(connection, MachineResult(machine, fault_times))
        if options.role == "store":  # The clients still read their runs' tasks.
            connection.poll(None)


def list_worker_arguments(options: argparse.Namespace, assignment: Assignment) -> list[str]:
    worker_count = len(range(assignment.role_index, assignment.worker_count, assignment.role_count))
    arguments = [
        "worker",
        f"--name=worker-{assignment.role_index}",
        f"--host={options.host}",
        f"--count={worker_count}",
        f"--slots={options.slots}",
    ]
    return arguments + [f"--memory-limit={options.memory_limit}"] * bool(options.memory_limit)


@contextlib.contextmanager
def start_supervisors(directory: Path, commands: list[list[str]]) -> Iterator[list[int]]:
    """Yield the process IDs of `caravel` commands. On exit, wait until their nodes are gone."""
    prefix, option = [sys.executable, "-m", "caravel"], f"--cluster={directory / CLUSTER_FILE_NAME}"
    with open(directory / "supervisors.log", "w") as log_file:
        supervisors = [
            psutil.Popen([*prefix, *command, option], stdout=subprocess.DEVNULL, stderr=log_file)
            for command in commands
        ]
    try:
        yield [supervisor.pid for supervisor in supervisors]
    finally:
        processes = []
        for supervisor in supervisors:
            with contextlib.suppress(psutil.NoSuchProcess):
                processes += [supervisor, *supervisor.children(recursive=True)]
                supervisor.kill()  # Its descendants exit with it.
        psutil.wait_procs(processes, timeout=5)


def read_log_tail(directory: Path) -> str:
    """Return the end of the nodes' logs, with the lines of other levels than `info` last."""
    paths = [directory / "supervisors.log", *sorted(directory.glob("logs/*.log"))]
    lines = [line for path in paths for line in path.read_text(errors="replace").splitlines()]
    lines.sort(key=lambda line: '"level":"info"' not in line)
    return "\n".join(lines)[-MAX_LOG_LENGTH:]
