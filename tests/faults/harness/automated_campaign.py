"""A campaign of the HTTP load on an autoscaled pool, beside a fixed pool with GPUs."""

import contextlib
import itertools
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import caravel
from caravel.protocol.resources import DEFAULT_POOL
from tests.faults.harness.campaign import check_cluster, inject_faults
from tests.faults.harness.cluster import FaultCluster, run_cluster_command
from tests.faults.harness.combined_load import GRAPH_PIPELINE_NAME, build_described_graph
from tests.faults.harness.http_load import DEVICE_POOL, HttpLoad
from tests.faults.harness.network import CLIENT_HOST
from tests.faults.harness.patches import build_patch_environment, extend_silence_limit
from tests.faults.harness.pipeline_campaign import wait_for_leaks_to_end
from tests.faults.harness.services import Service, StartedMachines

_GPU_WORKER_COUNT = 2
_SERVER_COUNT = 2
_SCALE_DOWN_DELAY_S = 1
_SAMPLE_INTERVAL_S = 0.25
_OUTAGE_DURATION_S = 20  # Several request timeouts of the autoscaler, and scale-down delays.


def run_automated_campaign(directory, settings, load_settings, patches, **options):
    """Return the checker's report. Without faults, it also checks executions and the pool size."""
    has_faults, timeout_s = bool(settings.fault_count), load_settings.run_timeout_s
    patches += () if has_faults else (extend_silence_limit,)
    options["environment"] = build_patch_environment(directory, patches)
    max_worker_count = options.pop("workers")
    with FaultCluster(directory, workers=0, **options) as cluster, contextlib.ExitStack() as stack:
        for index in range(_GPU_WORKER_COUNT):
            fields = {"resources": (("gpu", 1),), "gpu_devices": (str(index),)}
            cluster.wait_until_ready(cluster.add_workers(1, pool=DEVICE_POOL, **fields))
        sizes = "--slots", options["slots"], "--memory-limit", options["memory_limit"]
        machines = stack.enter_context(StartedMachines(cluster, *sizes))
        with contextlib.ExitStack() as services:
            ports, token, servers = _start_servers(cluster, services)
            autoscalers = _start_autoscalers(cluster, services, machines, max_worker_count)
            with (
                _sample_worker_counts(cluster) as worker_counts,
                HttpLoad(ports, token, cluster.cluster_file, directory, load_settings) as load,
            ):
                inject_faults(cluster, settings, _build_faults(servers + autoscalers, machines))
            report = check_cluster(cluster, settings.time_margin_s, not has_faults)
            _check_empty_pool(machines, report, timeout_s)
            if len(cluster.load_config().shards) > 1:
                _check_shard_outage(cluster, machines, report, timeout_s)
                _check_empty_pool(machines, report, timeout_s)
        _check_stored_runs(cluster, load.finished_runs, report)
        _check_devices(cluster, report)
        _check_exits(servers + autoscalers, machines, report)
    report.counts[f"most workers, with max_workers={max_worker_count}"] = max(worker_counts)
    report.counts["starts from an empty pool"] = sum(
        not first and bool(second) for first, second in itertools.pairwise(worker_counts)
    )
    if max(worker_counts) > max_worker_count and not has_faults:
        report.add_violation("autoscaling", f"the pool had worker_count={max(worker_counts)}")
    return report


def _start_servers(cluster, resources):
    """Return the servers' ports, a token, and the servers."""
    user_file = cluster.data_directory / "ingest.toml"
    cluster.run_command("user", "issue", "ingest", "--output", user_file)
    with caravel.connect(user_file) as client:
        client.register_pipeline(GRAPH_PIPELINE_NAME, build_described_graph)
    host = CLIENT_HOST if cluster.network else "127.0.0.1"
    ports = [int(cluster.reserve_address(host).rpartition(":")[2]) for _ in range(_SERVER_COUNT)]
    servers = [
        Service(cluster, f"serve-{port}", host, "serve", "--port", port, "--cluster", user_file)
        for port in ports
    ]
    token = run_cluster_command(user_file, "token").strip()
    return ports, token, list(map(resources.enter_context, servers))


def _start_autoscalers(cluster, resources, machines, max_worker_count):
    """Each worker host has one, so a partition can separate it from the store."""
    arguments = ["autoscale", "--cluster", cluster.cluster_file, "--max-workers", max_worker_count]
    arguments += ["--scale-down-delay", _SCALE_DOWN_DELAY_S, "--start-timeout", 30]
    arguments += ["--start-command", machines.start_command]
    return [
        resources.enter_context(Service(cluster, f"autoscale-{index}", host, *arguments))
        for index, host in enumerate(cluster.worker_hosts)
    ]


def _build_faults(services, machines):
    """Return two groups of weights, so that a fault of a service overlaps one of a machine."""

    def kill_service(cluster, generator):
        with generator.choice(services).keep_killed():
            generator.wait_during_fault()

    def pause_service(cluster, generator):
        with generator.choice(services).keep_paused():
            generator.wait_during_fault()

    def kill_started_machine(cluster, generator):
        if shells := machines.list_shells():
            machines.kill_machine(generator.choice(shells))
        generator.wait_during_fault()

    def pause_started_machine(cluster, generator):
        if shells := machines.list_shells():
            with machines.keep_paused(generator.choice(shells)):
                generator.wait_during_fault()

    return [
        {kill_service: 2, pause_service: 1},
        {kill_started_machine: 2, pause_started_machine: 1},
    ]


@contextlib.contextmanager
def _sample_worker_counts(cluster):
    """Yield a list that gets the autoscaled pool's worker count whenever the store answers."""
    counts, stop_request = [0], threading.Event()

    def sample_counts():
        with caravel.connect(cluster.cluster_file) as client:
            while not stop_request.wait(_SAMPLE_INTERVAL_S):
                with contextlib.suppress(caravel.ClusterUnavailableError):
                    pools = [pool for pool in client.list_pools() if pool.name == DEFAULT_POOL]
                    counts.append(sum(pool.worker_count for pool in pools))

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(sample_counts)
        try:
            yield counts
        finally:
            stop_request.set()
        future.result()


def _check_empty_pool(machines, report, timeout_s):
    for shell in wait_for_leaks_to_end(machines.list_shells, timeout_s):
        report.add_violation("autoscaling", f"the worker of pid={shell.pid} outlives all runs")


def _check_shard_outage(cluster, machines, report, timeout_s):
    """While a shard is down, an empty pool gets a worker for the others, and keeps it."""
    for shard_index in (0, 1):
        cluster.stop_nodes(names := cluster.list_replicas(shard_index))
        with caravel.connect(cluster.cluster_file) as client:
            run = client.submit(caravel.task(os.getpid).bind(), timeout=timeout_s)
            run.result(timeout_s)
        exit_count = len(machines.list_exit_codes())
        time.sleep(_OUTAGE_DURATION_S)
        if len(machines.list_exit_codes()) > exit_count or not machines.list_shells():
            report.add_violation("autoscaling", f"a worker left while {shard_index=} was down")
        cluster.start_nodes(names)
        cluster.wait_until_recovered()
        _check_empty_pool(machines, report, timeout_s)


def _check_stored_runs(cluster, runs, report):
    """A request whose answer was lost has saved no second run for its key."""
    with caravel.connect(cluster.cluster_file) as client:
        stored_runs = {(info.name, info.id) for info in client.list_runs(None, user="ingest")}
    for key, run_id in stored_runs ^ set(runs):
        report.add_violation("key", f"{run_id=} of {key=} is not both stored and confirmed")


def _check_devices(cluster, report):
    lines = (cluster.directory / "device-intervals").read_text().splitlines()
    intervals = sorted((device, float(x), float(y)) for device, x, y in map(str.split, lines))
    report.counts["executions with a GPU"] = len(intervals)
    for (device, _, end), (next_device, start, _) in itertools.pairwise(intervals):
        if device == next_device and start < end:
            report.add_violation("device", f"two tasks held {device=} from {start=} on")


def _check_exits(services, machines, report):
    report.counts["started workers"] = machines.count_starts()
    report.counts["drained workers"] = machines.list_exit_codes().count(0)
    exits = [(service.name, code) for service in services for code in service.exit_codes]
    exits += [("a started worker", code) for code in machines.list_exit_codes() if code]
    for name, exit_code in exits:
        report.add_violation("exit", f"{name} exited with {exit_code=}")
