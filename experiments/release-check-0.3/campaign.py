"""Usage: campaign.py [--object-storage] [--drains-only] [--wide] [--slow-store] HARNESS_OPTIONS

Adds derived_load.py, drains, faults of child processes and a check for leaks to a campaign.
"""

import argparse
import contextlib
import functools
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import psutil
import store_delays

from caravel.cluster.inspection import probe_metrics
from caravel.cluster.shard_requests import call_shard
from caravel.protocol.client_messages import ListWorkers, WorkerInfo
from tests.faults.harness import __main__ as harness
from tests.faults.harness import campaign, faults, graphs, load
from tests.faults.harness import cluster as cluster_module


def signal_processes(processes, signal_number):
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            process.send_signal(signal_number)


def list_children(cluster, name):
    with contextlib.suppress(psutil.NoSuchProcess):
        if (process := cluster.get_process(name)).is_alive:
            return psutil.Process(process.pid).children(recursive=True)
    return []


def pause_processes(processes, generator):
    signal_processes(processes, signal.SIGSTOP)
    generator.wait_during_fault()
    signal_processes(processes, signal.SIGCONT)


def pause_blob_process(cluster, generator):
    pause_processes(list_children(cluster, generator.choice(cluster.list_replicas())), generator)


def terminate_workers(cluster, generator):
    names = generator.sample(cluster.list_workers(), generator.randint(1, 3))
    processes = [cluster.get_process(name) for name in names]
    cluster.stop_nodes(names, signal.SIGTERM)
    print("drain exit codes:", [process.exit_code for process in processes], flush=True)
    cluster.start_nodes(names)


def choose_executors(cluster, generator):
    """Return some of the cluster's executors, templates and fork servers."""
    processes = []
    for launcher in cluster._launchers.values():
        for process in psutil.Process(launcher.process.pid).children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess):
                if "caravel.cluster.launcher_process" not in process.cmdline():
                    processes.append(process)
    fraction = generator.choice([0.1, 0.5, 1])
    return generator.sample(processes, int(fraction * len(processes)))


def kill_executors(cluster, generator):
    signal_processes(processes := choose_executors(cluster, generator), signal.SIGKILL)
    print("killed executors:", len(processes), flush=True)
    time.sleep(3)  # Four crashes of one task fail its run.


def pause_executors(cluster, generator):
    pause_processes(choose_executors(cluster, generator), generator)


def generate_wide_graph(generator, scale):
    width = generator.choice([16, 40, 120, 450])
    shapes = [graphs.build_fan_in, graphs.build_fork_join, graphs.build_reduction]
    shapes.append(lambda width: graphs.build_layers(width // 4, generator=generator))
    sizes = [700, 70_000, int(scale * 20e6 / width)]
    return graphs.Graph(
        [
            graphs.Task(inputs, generator.choice(sizes), generator.choice([0] * 30 + [0.05, 0.8]))
            for inputs in generator.choice(shapes)(width)
        ]
    )


def list_leaks(cluster):
    config = cluster.load_config()
    addresses = [
        info.id.partition("/")[0] for info in call_shard(config, 0, ListWorkers(), list[WorkerInfo])
    ]
    names = "objects spill_file_bytes active_fetches busy_slots queued_tasks deferred_tasks"
    return [
        (address, name, value)
        for address, metrics in probe_metrics(addresses, config.credentials).items()
        for name in ["object_memory_bytes", *names.split()]
        if (value := metrics.values[f"worker_{name}"])
    ]


def run_campaign(cluster, settings, load_settings):
    user_files = [cluster.data_directory / f"{user}.toml" for user in ("ada", "ben", "cho")]
    for path in user_files:
        cluster.run_command("user", "issue", path.stem, "--output", path)
    arguments = [cluster.directory, settings.duration_s, load_settings.scale, 8, settings.seed]
    command = [sys.executable, Path(__file__).with_name("derived_load.py"), *arguments, *user_files]
    with subprocess.Popen(list(map(str, command))) as process:
        _, growth_rows = campaign.run_campaign(cluster, settings, load_settings)
    deadline = time.monotonic() + 40
    while (leaks := list_leaks(cluster)) and time.monotonic() < deadline:
        time.sleep(1)
    report = campaign.check_cluster(cluster, settings.time_margin_s)
    if leaks:
        report.add_violation("leak", str(leaks))
    if process.returncode:
        report.add_violation("derived", f"derived_load.py has exit_code={process.returncode}")
    return report, growth_rows


if __name__ == "__main__":
    faults.WORKER_FAULT_WEIGHTS |= {terminate_workers: 6, kill_executors: 8, pause_executors: 6}
    faults.STORE_FAULT_WEIGHTS[pause_blob_process] = 4
    harness.run_campaign = run_campaign
    parser = argparse.ArgumentParser(allow_abbrev=False)
    for flag in ("--object-storage", "--drains-only", "--wide", "--slow-store"):
        parser.add_argument(flag, action="store_true")
    flags, remaining_arguments = parser.parse_known_args()
    sys.argv[1:] = ["campaign", *remaining_arguments]
    if flags.slow_store:
        os.environ["PYTHONPATH"] += f"{os.pathsep}{Path(__file__).absolute().parent}"
        harness.FREQUENT_MAINTENANCE += (store_delays.delay_entries, store_delays.delay_syncs)
        sys.argv.append("--frequent-maintenance")
    if flags.wide:
        load.generate_graph = generate_wide_graph
    if flags.drains_only:
        faults.WORKER_FAULT_WEIGHTS = {terminate_workers: 1}
        faults.STORE_FAULT_WEIGHTS = {lambda cluster, generator: None: 1}
        campaign.check_history = functools.partial(
            campaign.check_history, expects_single_execution=True
        )
    options = harness.parse_arguments()
    with contextlib.ExitStack() as resources:
        if flags.object_storage:
            from tests.s3_server import S3Server  # It needs the extra `s3`.

            (options.directory / "s3").mkdir(parents=True)
            server = S3Server(options.directory / "s3")
            resources.callback(server.stop)
            server.start()
            cluster_module.create_cluster = functools.partial(
                cluster_module.create_cluster, object_storage=server.config
            )

            def pause_object_storage(cluster, generator):
                pause_processes([server.process], generator)

            faults.WORKER_FAULT_WEIGHTS[pause_object_storage] = 6
        sys.exit(harness.run_campaign_command(options))
