"""A whole cluster of real processes on this machine."""

import atexit
import contextlib
import dataclasses
import itertools
import os
import signal
import tempfile
from collections.abc import Mapping
from pathlib import Path
from typing import Literal, Self

from caravel.client.client import Client
from caravel.cluster.directory_lock import DirectoryLock
from caravel.cluster.gpu_devices import divide_gpu_devices
from caravel.cluster.inspection import find_leaders, probe_replicas
from caravel.cluster.launcher import Launcher, NodeProcess
from caravel.cluster.launcher_messages import StoreSpec, WorkerSpec
from caravel.cluster.layout import WORKERS_DIRECTORY_NAME, get_replica_name
from caravel.cluster.local_directory import LOOPBACK_HOST, prepare_local_cluster
from caravel.cluster.polling import poll_until
from caravel.cluster.provisioning import remove_cluster_directory
from caravel.cluster.resources import prepare_package_cache, resolve_worker_resources
from caravel.cluster.shard_map import correct_shard_map
from caravel.cluster.task_isolation import prepare_task_isolation
from caravel.configuration.cluster_file import (
    CLUSTER_FILE_NAME,
    ClusterConfig,
    ObjectStorageConfig,
    load_cluster_config,
)
from caravel.configuration.worker_settings import PackageCacheSettings
from caravel.executor.executor_settings import predict_first_request
from caravel.protocol.errors import NodeStartError
from caravel.protocol.resources import Resources, parse_pool_name, parse_resources
from caravel.protocol.template_messages import SpawnerRequest
from caravel.serialization.context.imported_modules import ImportedModules
from caravel.transport.credentials import issue_credentials

_START_TIMEOUT_S = 120.0
# A worker is ready once it has registered, which it cannot do while the store has no quorum.
_RESTART_TIMEOUT_S = 5.0


@dataclasses.dataclass(frozen=True)
class NodeInfo:
    """A node of a `LocalCluster`. A dead node keeps its last `pid` and `address`."""

    name: str
    role: Literal["store", "worker"]
    pid: int
    address: str
    directory: Path
    is_alive: bool
    shard: int | None
    is_leader: bool


class LocalCluster:
    """Starts store replicas and workers on loopback, and returns when they are ready.

    `slots` and `memory_limit` (bytes) are per worker, and default to equal shares of the cores and
    of half the memory. A new cluster has 3 `replicas`, and 1 shard plus 1 per 700 slots, up to 4.
    An existing `directory` is reopened with its own shards, replicas and object storage.
    Without a `directory`, the cluster's data is deleted when it closes.
    A dead node stays dead until `restart_node`.
    """

    def __init__(
        self,
        workers: int = 4,
        slots: int | None = None,
        shards: int | None = None,
        replicas: int | None = None,
        directory: str | os.PathLike[str] | None = None,
        memory_limit: float | None = None,
        object_storage: ObjectStorageConfig | None = None,
    ) -> None:
        self._slots, self._memory_limit = resolve_worker_resources(workers, slots, memory_limit)
        self._worker_indices = itertools.count()
        self._owner_pid = os.getpid()
        is_temporary = directory is None
        path = tempfile.mkdtemp(prefix="caravel-") if directory is None else directory
        self.directory = Path(path).expanduser().absolute()
        self.cluster_file = self.directory / CLUSTER_FILE_NAME
        with contextlib.ExitStack() as resources:
            if is_temporary:
                resources.callback(remove_cluster_directory, self.directory)
            self.lock = DirectoryLock(self.directory)
            resources.callback(self.lock.release)
            config = prepare_local_cluster(
                self.directory, workers * self._slots, shards, replicas, object_storage, resources
            )
            isolation = prepare_task_isolation(
                self.cluster_file, self.directory, is_temporary, has_package_cache=True
            )
            self.launcher = Launcher(
                self.directory,
                is_temporary,
                [self.lock.descriptor],
                isolation.environment,
                self._predict_first_request() if workers else None,
            )
            resources.callback(self.launcher.stop)
            self.lock.record_owner(self.launcher.process.pid)
            self._start_replicas(config)
            self._wait_until_ready(self._start_workers(workers))
            self._resources = resources.pop_all()
        atexit.register(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __repr__(self) -> str:
        return f"LocalCluster(directory={str(self.directory)!r})"

    def close(self) -> None:
        """Stop every process of the cluster and wait until they are gone."""
        if os.getpid() == self._owner_pid:
            atexit.unregister(self.close)
            self._resources.close()

    def connect(self, user: str | None = None) -> Client:
        """Return a client that is authenticated as `user`, or as the administrator."""
        config = load_cluster_config(self.cluster_file)
        if user is not None:
            config.credentials = issue_credentials(config.credentials, user, is_for_issuer=True)
        return Client(config, self.cluster_file)

    def list_nodes(self) -> list[NodeInfo]:
        """Return all nodes, dead ones included. A paused replica delays the answer by 1 s."""
        config = load_cluster_config(self.cluster_file)
        leaders = find_leaders(probe_replicas(config, checks_health=False))
        return [
            _describe_node(node, is_leader=node.spec.name in leaders)
            for node in self.launcher.list_nodes()
        ]

    def restart_node(self, name: str) -> None:
        """Start the node `name` again on its directory, after killing it if it is alive."""
        previous = self.launcher.get_node(name)
        self.launcher.signal_node(previous, signal.SIGKILL)
        self.launcher.wait_until_exited(previous)
        (node,) = self.launcher.start_nodes([previous.spec], load_cluster_config(self.cluster_file))
        if isinstance(node.spec, StoreSpec):
            self._wait_until_ready([node])
        else:
            self._wait_for_registration(node)

    def add_worker(
        self,
        *,
        pool: str | None = None,
        slots: int | None = None,
        memory_limit: float | None = None,
        resources: Mapping[str, int] | None = None,
        install_packages: bool = False,
        package_cache_size: float | None = None,
    ) -> NodeInfo:
        """Start one more worker in `pool`. `slots` and `memory_limit` default to the cluster's.

        With `resources={"gpu": N}`, it gets the first N devices that no live worker has.
        With `install_packages`, it builds an environment for each run whose packages it lacks.
        """
        cache = prepare_package_cache(self.directory, install_packages, package_cache_size)
        (node,) = self._start_workers(
            1, pool, slots, memory_limit, parse_resources(resources), cache
        )
        self._wait_for_registration(node)
        return _describe_node(node, is_leader=False)

    def _predict_first_request(self) -> SpawnerRequest:
        """The process that starts a local cluster is usually its first client."""
        module_names = ImportedModules().list_installed_modules()
        return predict_first_request(self._memory_limit // self._slots, module_names)

    def _start_workers(
        self,
        count: int,
        pool: str | None = None,
        slots: int | None = None,
        memory_limit: float | None = None,
        resources: Resources = (),
        package_cache: PackageCacheSettings | None = None,
    ) -> list[NodeProcess]:
        pool = parse_pool_name(pool)
        live_specs = [node.spec for node in self.launcher.list_nodes() if node.is_alive]
        used_devices = {x for y in live_specs if isinstance(y, WorkerSpec) for x in y.gpu_devices}
        worker_devices = divide_gpu_devices(count, resources, used_devices)
        capacity = resolve_worker_resources(
            count,
            self._slots if slots is None else slots,
            self._memory_limit if memory_limit is None else memory_limit,
        )
        names = [f"worker-{next(self._worker_indices)}" for _ in range(count)]
        directory = self.directory / WORKERS_DIRECTORY_NAME
        specs = [
            WorkerSpec(
                name,
                str(directory / name),
                LOOPBACK_HOST,
                *capacity,
                pool,
                resources=resources,
                gpu_devices=devices,
                package_cache=package_cache,
            )
            for name, devices in zip(names, worker_devices, strict=True)
        ]
        return self.launcher.start_nodes(specs, load_cluster_config(self.cluster_file))

    def _start_replicas(self, config: ClusterConfig) -> None:
        specs = []
        for shard_index, addresses in enumerate(config.shards):
            for replica_index in range(len(addresses)):
                name = get_replica_name(shard_index, replica_index)
                path = str(self.directory / name)
                spec = StoreSpec(name, path, shard_index, replica_index, is_local=True)
                specs.append(spec)
        self._wait_until_ready(self.launcher.start_nodes(specs, config))
        if not poll_until(lambda: self._is_store_ready(config), _START_TIMEOUT_S):
            reports = probe_replicas(config)
            if len(find_leaders(reports)) < len(config.shards):
                problems = {report.name: report.describe_problem() for report in reports}
                raise NodeStartError(
                    f"the store is not ready after timeout_s={_START_TIMEOUT_S}: {problems}"
                )
        correct_shard_map(config)  # A reopened cluster can have new ports.

    def _is_store_ready(self, config: ClusterConfig) -> bool:
        for node in self.launcher.list_nodes():
            if not node.is_alive:
                raise NodeStartError(self.launcher.describe_exit(node))
        # Until every replica is verified, the shard does not tolerate the loss of one. But one
        # without room for a blob stays unverified until a user has deleted runs.
        reports = probe_replicas(config)
        return len(find_leaders(reports)) == len(config.shards) and all(
            report.status and (report.status.is_log_verified or report.status.is_disk_full)
            for report in reports
        )

    def _wait_for_registration(self, worker: NodeProcess) -> None:
        """Wait for a slow start, but not for a shard without a leader."""
        config = load_cluster_config(self.cluster_file)
        poll_until(
            lambda: (
                self.launcher.wait_until_ready([worker], _RESTART_TIMEOUT_S)
                or len(find_leaders(probe_replicas(config))) < len(config.shards)
            ),
            _START_TIMEOUT_S,
        )

    def _wait_until_ready(self, nodes: list[NodeProcess]) -> None:
        if not self.launcher.wait_until_ready(nodes, _START_TIMEOUT_S):
            names = [node.spec.name for node in nodes if not node.is_ready]
            raise NodeStartError(
                f"{len(names)} nodes, including {names[:3]}, are not ready after "
                f"timeout_s={_START_TIMEOUT_S}; pass `directory` to keep their logs"
            )


def _describe_node(node: NodeProcess, is_leader: bool) -> NodeInfo:
    spec = node.spec
    return NodeInfo(
        name=spec.name,
        role="store" if isinstance(spec, StoreSpec) else "worker",
        pid=node.pid,
        address=node.address,
        directory=Path(spec.directory),
        is_alive=node.is_alive,
        shard=spec.shard_index if isinstance(spec, StoreSpec) else None,
        is_leader=is_leader,
    )
