"""A cluster of real processes whose nodes can be signalled, restarted, moved and partitioned."""

import collections
import contextlib
import itertools
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path
from unittest import mock

from caravel.cluster.inspection import find_leaders, probe_replicas
from caravel.cluster.launcher import Launcher
from caravel.cluster.launcher_messages import StoreSpec, WorkerSpec
from caravel.cluster.layout import get_replica_name
from caravel.cluster.provisioning import create_cluster, remove_cluster_directory
from caravel.configuration.cluster_file import CLUSTER_FILE_NAME, load_cluster_config
from caravel.raft.directory import remove_continuity_marker
from caravel.store.replica import build_shard_identity
from caravel.transport.addresses import bind_socket
from tests.faults.harness.network import Network
from tests.support import wait_until

_LOOPBACK_HOST = "127.0.0.1"
_WORKER_HOST_COUNT = 2
_RECOVERY_TIMEOUT_S = 180
_REQUESTED_EXIT_CODES = (0, -signal.SIGKILL, -signal.SIGTERM)
DEFAULT_MEMORY_LIMIT = 256 << 20


def run_cluster_command(cluster_file, *arguments):
    """Run `caravel ARGUMENTS` on a cluster and return its standard output."""
    command = [sys.executable, "-m", "caravel", *arguments, "--cluster", cluster_file]
    process = subprocess.run(
        list(map(str, command)), capture_output=True, text=True, timeout=_RECOVERY_TIMEOUT_S
    )
    assert process.returncode == 0, f"arguments={arguments} failed: {process.stderr}"
    return process.stdout


class FaultCluster:
    """Keeps node data in `directory/data`, which it deletes on exit, and logs in `directory/logs`.

    With `uses_network`, each replica index and each half of the workers has its own host, and
    connections use TLS. Otherwise all nodes are on loopback.
    """

    def __init__(
        self,
        directory,
        workers=4,
        slots=2,
        shards=1,
        replicas=3,
        memory_limit=DEFAULT_MEMORY_LIMIT,
        uses_network=False,
        environment=None,
        object_storage=None,
    ):
        self.directory = Path(directory).absolute()
        self.data_directory = self.directory / "data"
        self.cluster_file = self.data_directory / CLUSTER_FILE_NAME
        self.replica_count, self.environment = replicas, environment or {}
        self.hosts, self.specs = {}, {}  # By node name.
        self._restarted_exits = []
        self._slots, self._memory_limit = slots, memory_limit
        self._worker_indices = itertools.count()
        self._node_locks = collections.defaultdict(threading.RLock)
        self._launchers = {}
        with contextlib.ExitStack() as resources, mock.patch.dict(os.environ, environment or {}):
            self.data_directory.mkdir(parents=True)
            resources.callback(remove_cluster_directory, self.data_directory)
            self._resources = resources
            self.network = resources.enter_context(Network()) if uses_network else None
            self.store_hosts = [self._add_host() for _ in range(replicas)]
            self.worker_hosts = [self._add_host() for _ in range(_WORKER_HOST_COUNT)]
            addresses = [list(map(self.reserve_address, self.store_hosts)) for _ in range(shards)]
            create_cluster(self.data_directory, addresses, uses_network, object_storage)
            for shard_index in range(shards):
                self.start_shard(shard_index)
            self.wait_until_recovered()
            self.wait_until_ready(self.add_workers(workers))
            self._resources = resources.pop_all()

    def __enter__(self):
        return self

    def __exit__(self, *exception_info):
        self._resources.close()

    def load_config(self):
        return load_cluster_config(self.cluster_file)

    def get_process(self, name):
        return self._get_launcher(name).get_node(name)

    def get_directory(self, name):
        return Path(self.specs[name].directory)

    def list_workers(self):
        return [name for name, spec in list(self.specs.items()) if isinstance(spec, WorkerSpec)]

    def list_replicas(self, shard_index=None):
        return [
            name
            for name, spec in list(self.specs.items())
            if isinstance(spec, StoreSpec) and shard_index in (None, spec.shard_index)
        ]

    def find_leader(self, shard_index=0):
        names = set(self.list_replicas(shard_index))
        return wait_until(lambda: names & find_leaders(probe_replicas(self.load_config()))).pop()

    def list_followers(self, shard_index=0):
        leader = self.find_leader(shard_index)
        return [name for name in self.list_replicas(shard_index) if name != leader]

    def signal_nodes(self, names, signal_number):
        for name in names:
            with self._node_locks[name]:
                self._get_launcher(name).signal_node(self.get_process(name), signal_number)

    def stop_nodes(self, names, signal_number=signal.SIGKILL):
        processes = [self.get_process(name) for name in names]
        self.signal_nodes(names, signal_number)
        wait_until(lambda: not any(item.is_alive for item in processes), _RECOVERY_TIMEOUT_S)

    def start_nodes(self, names):
        """Start those of `names` that are not alive."""
        for name in names:
            with self._node_locks[name]:
                if not (process := self.get_process(name)).is_alive:
                    if process.exit_code not in _REQUESTED_EXIT_CODES:
                        self._restarted_exits.append((name, process.exit_code))
                    self._start_node(self.specs[name], self.hosts[name])

    def list_unexpected_exits(self):
        """Return names and exit codes, also of nodes that a later fault has restarted."""
        exits = [(name, self.get_process(name).exit_code) for name in self.specs]
        return self._restarted_exits + [item for item in exits if item[1] is not None]

    def wait_until_ready(self, names):
        for name in names:
            launcher, process = self._get_launcher(name), self.get_process(name)
            assert launcher.wait_until_ready([process], _RECOVERY_TIMEOUT_S), f"{name} is not ready"

    def wait_until_recovered(self):
        """Wait until every replica is verified, after which each shard tolerates a new fault."""
        self.wait_until_ready(self.list_replicas())

        def is_recovered():
            for name in self.list_replicas():
                process = self.get_process(name)
                assert process.is_alive, f"{name} exited with exit_code={process.exit_code}"
            config = self.load_config()
            reports = probe_replicas(config)
            has_leaders = len(find_leaders(reports)) == len(config.shards)
            return has_leaders and all(report.is_verified for report in reports)

        wait_until(is_recovered, _RECOVERY_TIMEOUT_S, interval_s=0.1)

    def remove_marker(self, name):
        """Remove the continuity marker of a stopped replica, as a reboot does."""
        spec = self.specs[name]
        identity = build_shard_identity(self.load_config(), spec.shard_index)
        remove_continuity_marker(identity, spec.replica_index)

    def add_workers(self, count, **fields):
        names = []
        for index in itertools.islice(self._worker_indices, count):
            name, host = f"worker-{index}", self.worker_hosts[index % _WORKER_HOST_COUNT]
            directory = str(self.data_directory / name)
            self._start_node(
                WorkerSpec(name, directory, host, self._slots, self._memory_limit, **fields), host
            )
            names.append(name)
        return names

    def start_shard(self, shard_index):
        for replica_index in range(self.replica_count):
            self.add_replica(shard_index, replica_index)

    def add_replica(self, shard_index, replica_index):
        name = get_replica_name(shard_index, replica_index)
        spec = StoreSpec(name, str(self.data_directory / name), shard_index, replica_index)
        self._start_node(spec, self.store_hosts[replica_index % self.replica_count])

    def reserve_address(self, host):
        with self.enter_host(host):
            reservation = self._resources.enter_context(bind_socket(f"{host}:0"))
        return f"{host}:{reservation.getsockname()[1]}"

    def run_command(self, *arguments):
        return run_cluster_command(self.cluster_file, *arguments)

    def _get_launcher(self, name):
        return self._launchers[self.hosts[name]]

    def _start_node(self, spec, host):
        self._launchers[host].start_nodes([spec], self.load_config())
        self.hosts[spec.name] = host
        self.specs[spec.name] = spec

    def enter_host(self, host):
        return self.network.enter_host(host) if self.network else contextlib.nullcontext()

    def _add_host(self):
        host = self.network.add_host() if self.network else _LOOPBACK_HOST
        if host not in self._launchers:
            with self.enter_host(host):
                self._launchers[host] = Launcher(self.directory)
            self._resources.callback(self._launchers[host].stop)
        return host
