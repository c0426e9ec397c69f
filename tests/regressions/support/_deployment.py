"""Runs a cluster of separate `caravel store` and `caravel worker` processes on loopback."""

import contextlib
import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from pathlib import Path

import msgspec
from _live_files import glob_paths
from _port_locks import try_lock_port
from _probes import repeat_after_timeout
from _support import HANG_TIMEOUT_S, wait_until

PORT_RANGE = range(27000, 28000)  # Above the ports of `LocalCluster`.
# A command reports its node once, after at most 5 s.
_START_PATTERN = re.compile(" is (ready at|waiting for the store)")


class Cluster:
    """Owns a temporary directory, and every process that it starts."""

    def __init__(self, python=sys.executable):
        self.python = python
        self.root = Path(tempfile.mkdtemp(prefix="caravel-operations-"))
        self.directory = self.root / "cluster"
        self.cluster_file = self.directory / "cluster.toml"
        self.processes = {}
        self.cluster_ids = set()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        for name in list(self.processes):
            self.stop_process(name, signal.SIGKILL)
        for path in glob_paths(self.root, "**/cluster.toml"):
            with contextlib.suppress(OSError, KeyError, tomllib.TOMLDecodeError):
                self.cluster_ids.add(read_config(path)["cluster_id"])
        time.sleep(1)
        for cluster_id in self.cluster_ids:
            for marker in Path("/dev/shm").glob(f"caravel-{cluster_id}-*.marker"):
                marker.unlink(missing_ok=True)
        if os.environ.get("KEEP_DIRECTORY"):
            print(f"directory={self.root}", file=sys.stderr)
        else:
            shutil.rmtree(self.root, ignore_errors=True)

    def allocate_addresses(self, count):
        addresses = []
        while len(addresses) < count:
            port = random.choice(PORT_RANGE)
            with socket.socket() as probe, contextlib.suppress(OSError):
                probe.bind(("127.0.0.1", port))
                if try_lock_port(port):
                    addresses.append(f"127.0.0.1:{port}")
        return addresses

    def _build_environment(self, cluster_file):
        return {**os.environ, "CARAVEL_CLUSTER": str(cluster_file or self.cluster_file)}

    def run_command(self, *arguments, cluster_file=None, check=True, timeout_s=2 * HANG_TIMEOUT_S):
        result = subprocess.run(
            [self.python, "-m", "caravel", *map(str, arguments)],
            env=self._build_environment(cluster_file),
            cwd=self.root,
            capture_output=True,
            text=True,
            timeout=timeout_s,
        )
        if check and result.returncode:
            raise RuntimeError(f"{arguments=} exited with {result.returncode}: {result.stderr}")
        return result

    def start_process(self, name, *arguments, cluster_file=None):
        command = [self.python, "-m", "caravel", *map(str, arguments)]
        return self.start_program(name, command, self._build_environment(cluster_file))

    def start_program(self, name, command, environment=None):
        with open(self.root / f"{name}.out", "ab") as output_file:
            self.processes[name] = subprocess.Popen(
                command,
                env=environment,
                cwd=self.root,
                stdin=subprocess.DEVNULL,
                stdout=output_file,
                stderr=output_file,
                start_new_session=True,
            )
        return self.processes[name]

    def read_output(self, name):
        return (self.root / f"{name}.out").read_text()

    def wait_for_start(self, name):
        """Return whether the command runs its node, and not whether that node is ready."""
        process = self.processes[name]
        wait_until(
            lambda: _START_PATTERN.search(self.read_output(name)) or process.poll() is not None,
            description=f"the start of {name=}",
        )
        return process.poll() is None

    def stop_process(self, name, signal_number=signal.SIGTERM):
        process = self.processes.pop(name)
        process.send_signal(signal_number)
        try:
            process.wait(30)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()

    def stop_nodes(self):
        for prefix in ("worker", "store", "up"):
            for name in [name for name in self.processes if name.startswith(prefix)]:
                self.stop_process(name)

    def initialize_cluster(self, shards, *options):
        shard_options = [f"--shard={','.join(addresses)}" for addresses in shards]
        self.run_command("init", "--directory", self.directory, *shard_options, *options)
        self.cluster_ids.add(read_config(self.cluster_file)["cluster_id"])

    def start_replica(self, shard_index, replica_index, cluster_file=None, name=None):
        name = name or f"store-{shard_index}-{replica_index}"
        arguments = ["store", "--shard", shard_index, "--replica", replica_index]
        self.start_process(name, *arguments, cluster_file=cluster_file)

    def start_replicas(self):
        for shard_index, addresses in enumerate(read_config(self.cluster_file)["shards"]):
            for replica_index in range(len(addresses)):
                self.start_replica(shard_index, replica_index)

    def start_worker(self, name="worker", cluster_file=None):
        options = ["--slots", 2, "--memory-limit", "256MiB", "--name", name]
        self.start_process(name, "worker", *options, cluster_file=cluster_file)

    def list_replicas(self, cluster_file=None):
        options = {"cluster_file": cluster_file, "check": False}
        output = repeat_after_timeout(lambda: self.run_command("shard", "--json", **options).stdout)
        return json.loads(output or "[]")

    def list_nodes(self):
        """Return the rows of `caravel nodes`, once each node has answered with its `pid`."""

        def probe_nodes():
            rows = json.loads(self.run_command("nodes", "--json").stdout)
            return all(row["pid"] for row in rows) and rows

        return wait_until(probe_nodes, description="an answer of each node")

    def wait_for_leader(self, shard_index=0):
        """Return the leader's row of `list_replicas`. During an election, no row is."""

        def find_leader():
            rows = [row for row in self.list_replicas() if row["shard_index"] == shard_index]
            return next((row for row in rows if row["state"] == "leader"), None)

        return wait_until(find_leader, description=f"a leader of {shard_index=}")

    def is_healthy(self, cluster_file=None):
        rows = self.list_replicas(cluster_file)
        return bool(rows) and all(row["state"] in ("leader", "follower") for row in rows)

    def wait_until_healthy(self, cluster_file=None, timeout_s=HANG_TIMEOUT_S):
        try:
            wait_until(lambda: self.is_healthy(cluster_file), timeout_s, "healthy replicas")
        except TimeoutError:
            print(self.run_command("shard", cluster_file=cluster_file, check=False).stdout)
            for name, process in self.processes.items():
                if process.poll() is not None:
                    print(f"{name} exited with {process.returncode}: {self.read_output(name)}")
            raise

    def replace_replica(self, shard_index, replica_index, address):
        """Follow docs/deployment.md, "Replacing a machine"."""
        name = f"store-{shard_index}-{replica_index}"
        self.stop_process(name)
        self.run_command(
            "shard", "replace", "--shard", shard_index, "--replica", replica_index, address
        )
        shutil.rmtree(self.directory / name)
        self.start_replica(shard_index, replica_index)
        self.wait_until_healthy()

    def add_shard(self, addresses):
        """Follow docs/deployment.md, "Add a shard"."""
        output = self.run_command("shard", "init", ",".join(addresses), "--json").stdout
        shard_index = json.loads(output)["shard_index"]
        for replica_index in range(len(addresses)):
            self.start_replica(shard_index, replica_index)
        self.wait_until_healthy()
        self.run_command("shard", "add", "--shard", shard_index)
        return shard_index


def read_config(cluster_file):
    return tomllib.loads(Path(cluster_file).read_text())


def write_config(cluster_file, config):
    Path(cluster_file).write_bytes(msgspec.toml.encode(config))
