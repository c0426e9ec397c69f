"""Messages between a launcher process and its parent, one per SOCK_SEQPACKET packet."""

import msgspec

from caravel.configuration.cluster_file import ClusterConfig
from caravel.configuration.worker_settings import PackageCacheSettings
from caravel.protocol.lifetimes import NodeLifetime
from caravel.protocol.resources import DEFAULT_POOL, Resources
from caravel.protocol.template_messages import SpawnerRequest

MAX_PACKET_SIZE = 128 * 1024


class _Message(msgspec.Struct, tag=True):
    pass


class StoreSpec(_Message):
    name: str
    directory: str
    shard_index: int
    replica_index: int
    # Of a `LocalCluster`, which reserves the port with SO_REUSEPORT, and has no retired machines.
    is_local: bool = False


class WorkerSpec(_Message):
    name: str
    directory: str
    host: str
    slots: int
    memory_limit: int
    pool: str = DEFAULT_POOL
    resources: Resources = ()
    gpu_devices: tuple[str, ...] = ()
    package_cache: PackageCacheSettings | None = None
    port: int = 0


NodeSpec = StoreSpec | WorkerSpec


class LauncherSettings(_Message):
    """The first message to a launcher."""

    parent_pid: int
    directory: str
    is_temporary: bool  # Whether the launcher removes `directory` when it exits.
    holds_directory_lock: bool  # If so, the launcher runs every replica of the cluster.
    expected_request: SpawnerRequest | None  # Its template is built while the nodes start.


class StartNode(_Message):
    spec: NodeSpec
    config: ClusterConfig
    lifetime: NodeLifetime


class SignalNode(_Message):
    name: str
    signal_number: int


class NodeStarted(_Message):
    name: str
    pid: int


class NodeReady(_Message):
    """Sent by the node itself, so it can precede `NodeStarted`."""

    name: str
    pid: int
    address: str


class NodeFailed(_Message):
    """Sent by a node that raised an exception before it was ready."""

    name: str
    reason: str


class NodeDraining(_Message):
    """Sent by a worker at the start of its drain."""

    name: str


class NodeExited(_Message):
    name: str
    exit_code: int  # The negated signal number if a signal ended the process.


LauncherCommand = StartNode | SignalNode
NodeEvent = NodeStarted | NodeReady | NodeFailed | NodeDraining | NodeExited
