"""Lists, stops and inspects the nodes of a `LocalCluster`."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

from _live_files import glob_paths, sum_file_sizes
from _probes import repeat_after_timeout
from _support import HANG_TIMEOUT_S, poll_until, wait_until


def list_replicas(cluster):
    return [node for node in cluster.list_nodes() if node.role == "store"]


def get_leader(cluster, shard_index=0):
    return list_replicas_by_role(cluster, shard_index)[0]


def get_node(cluster, name):
    return next(node for node in cluster.list_nodes() if node.name == name)


def stop_node(cluster, name, signal_number=signal.SIGTERM):
    os.kill(get_node(cluster, name).pid, signal_number)
    assert poll_until(lambda: not get_node(cluster, name).is_alive), f"{name=} did not exit"


def restart_dead_replicas(cluster):
    """Start each exited replica on its directory, as a service manager does. Return the names."""
    names = [node.name for node in list_replicas(cluster) if not node.is_alive]
    for name in names:
        with contextlib.suppress(Exception):
            cluster.restart_node(name)
    return names


def run_command(cluster, *arguments, timeout_s=HANG_TIMEOUT_S):
    command = [sys.executable, "-m", "caravel", *arguments, "--cluster", str(cluster.cluster_file)]
    return subprocess.run(command, capture_output=True, text=True, timeout=timeout_s)


def describe_shards(cluster):
    result = repeat_after_timeout(lambda: run_command(cluster, "shard"))
    return (result.stdout + result.stderr).strip()


def read_log_messages(cluster, name, levels=("warning", "error", "critical")):
    messages = []
    for line in (cluster.directory / "logs" / f"{name}.log").read_text().splitlines():
        with contextlib.suppress(ValueError, KeyError):
            record = json.loads(line)
            if record["level"].lower() in levels:
                messages.append(record["message"] + record.get("exception", ""))
    return messages


def get_directory_size(directory):
    return sum_file_sizes(glob_paths(directory, "**/*"))


def get_follower(cluster):
    return list_replicas_by_role(cluster)[1]


def is_node_alive(cluster, name):
    return any(node.name == name and node.is_alive for node in cluster.list_nodes())


def terminate_node(cluster, node):
    os.kill(node.pid, signal.SIGTERM)
    assert poll_until(lambda: not is_node_alive(cluster, node.name)), f"{node.name=} still runs"


def read_all_log_messages(cluster, name, levels=("warning", "error", "critical")):
    messages = []
    for path in sorted((cluster.directory / "logs").glob(f"{name}*.log")):
        for line in path.read_text().splitlines():
            with contextlib.suppress(ValueError, KeyError):
                record = json.loads(line)
                if record["level"].lower() in levels:
                    messages.append(record["message"])
    return messages


def list_nodes(cluster, role):
    return [node for node in cluster.list_nodes() if node.role == role]


def kill_node(cluster, node, signal_number=signal.SIGKILL):
    os.kill(node.pid, signal_number)
    assert poll_until(
        lambda: not any(item.is_alive for item in cluster.list_nodes() if item.name == node.name)
    )


def read_command_output(cluster, *arguments):
    command = [sys.executable, "-m", "caravel", *arguments, f"--cluster={cluster.cluster_file}"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=HANG_TIMEOUT_S)
    return (process.stdout + process.stderr).strip()


def list_replicas_by_role(cluster, shard_index=0):
    """Return the replicas of a shard, starting with the leader, once one has answered as such."""

    def sort_replicas():
        nodes = [node for node in cluster.list_nodes() if node.shard == shard_index]
        nodes.sort(key=lambda node: not node.is_leader)
        return nodes[0].is_leader and nodes

    return wait_until(sort_replicas, description=f"a leader of {shard_index=}")


def list_workers(cluster):
    return [node for node in cluster.list_nodes() if node.role == "worker"]


def run_cli(cluster, *arguments):
    command = [sys.executable, "-m", "caravel", *map(str, arguments)]
    command += ["--cluster", str(cluster.cluster_file)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def get_replica_states(cluster):
    reports = json.loads(
        repeat_after_timeout(lambda: run_cli(cluster, "shard", "status", "--json").stdout)
    )
    return {report["name"]: report["state"] for report in reports}


def sum_worker_metric(cluster, name):
    from caravel.cluster.inspection import probe_metrics
    from caravel.configuration.cluster_file import load_cluster_config

    addresses = [node.address for node in list_workers(cluster)]
    reports = probe_metrics(addresses, load_cluster_config(cluster.cluster_file).credentials)
    return sum(report.values[f"worker_{name}"] for report in reports.values())


def list_logged_errors(cluster) -> list[str]:
    """Return the distinct last lines of the error records in the node logs."""
    errors = {}
    for path in sorted(Path(cluster.directory, "logs").iterdir()):
        for line in path.read_text(errors="replace").splitlines():
            if line.startswith("{") and (record := json.loads(line))["level"] in (
                "error",
                "critical",
            ):
                errors[record.get("exception", record["message"]).splitlines()[-1][:200]] = None
    return list(errors)


def list_live_workers(cluster) -> list:
    return [node for node in cluster.list_nodes() if node.role == "worker" and node.is_alive]


def crash_workers(cluster) -> None:
    """Kill every worker with SIGKILL, and start it again."""
    workers = list_live_workers(cluster)
    for worker in workers:
        os.kill(worker.pid, signal.SIGKILL)
    for worker in workers:
        cluster.restart_node(worker.name)


def kill_workers(cluster):
    """Kill every worker, and start each again."""
    nodes = [node for node in cluster.list_nodes() if node.role == "worker"]
    for node in nodes:
        os.kill(node.pid, signal.SIGKILL)
    for node in nodes:
        cluster.restart_node(node.name)


def list_dead_nodes(cluster):
    return [node.name for node in cluster.list_nodes() if not node.is_alive]


def list_logged_tracebacks(cluster):
    """Return the node log's name and the text of each record that has a traceback."""
    tracebacks = []
    for path in glob_paths(cluster.directory, "**/*.log"):
        for line in path.read_text(errors="replace").splitlines():
            if "Traceback" in line:
                with contextlib.suppress(ValueError):
                    line = " ".join(map(str, json.loads(line).values()))
                tracebacks.append((path.stem, line))
    return tracebacks
