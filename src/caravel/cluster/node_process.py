"""The body of a node process, after the launcher has forked it."""

import contextlib
import logging
import os
import signal
import socket
from pathlib import Path

import msgspec

from caravel.cluster.launcher_messages import (
    NodeDraining,
    NodeEvent,
    NodeFailed,
    NodeReady,
    StartNode,
    StoreSpec,
)
from caravel.cluster.layout import get_log_file
from caravel.cluster.node_logging import configure_logging
from caravel.cluster.process_control import set_parent_death_signal, set_process_name
from caravel.cluster.resources import validate_directory_path, validate_open_file_limit
from caravel.configuration.worker_settings import WorkerSettings
from caravel.executor.cpu_priority import WORKER_NICENESS, lower_cpu_priority
from caravel.protocol.blob_messages import BlobServerToClient
from caravel.protocol.errors import CaravelError, IncompatibleVersionError
from caravel.protocol.executor_messages import ExecutorReply
from caravel.protocol.limits import MAX_ERROR_SIZE
from caravel.protocol.worker_messages import StoreToWorker
from caravel.store.node import run_store_node
from caravel.transport.credentials import SECRET_SIZE
from caravel.transport.framing import get_decoder
from caravel.transport.noise import HandshakeState, derive_preshared_key
from caravel.worker.node import run_worker_node

logger = logging.getLogger(__name__)


def initialize_shared_state() -> None:
    """Do in the launcher the lazy initialization that each worker would otherwise repeat."""
    for message_type in (
        StoreToWorker,
        ExecutorReply,
        BlobServerToClient,
    ):
        get_decoder(message_type)
    # The standard library and `cryptography` each load their own OpenSSL provider on first use.
    HandshakeState(derive_preshared_key(bytes(SECRET_SIZE)), b"", True).write_message(b"")


def run_node(
    command: StartNode, cluster_directory: Path, fork_server_path: str, parent_socket: socket.socket
) -> int:
    """Run the node of `command` until it stops, and return the process's exit code."""
    spec, config = command.spec, command.config
    directory = Path(spec.directory)

    is_ready = False
    parent_socket.set_inheritable(False)

    def send_event(event: NodeEvent) -> None:
        with contextlib.suppress(ConnectionError):  # The launcher is stopping its nodes.
            parent_socket.send(msgspec.msgpack.encode(event))

    def report_ready(address: str) -> None:
        nonlocal is_ready
        is_ready = True
        logger.info("ready at address=%s", address)
        send_event(NodeReady(spec.name, os.getpid(), address))

    def prepare_blob_process() -> None:
        parent_socket.close()
        set_parent_death_signal(signal.SIGKILL)
        set_process_name(spec.name.replace("store", "blobs"))

    try:
        set_process_name(spec.name)
        configure_logging(spec.name, get_log_file(cluster_directory, spec.name))
        if isinstance(spec, StoreSpec):
            validate_directory_path(cluster_directory)
            validate_open_file_limit(worker_count=0, slots=0)
            run_store_node(
                config,
                spec.shard_index,
                spec.replica_index,
                directory,
                report_ready,
                prepare_blob_process,
                command.lifetime,
                spec.is_local,
            )
        else:
            lower_cpu_priority(WORKER_NICENESS)
            settings = WorkerSettings(
                spec.name,
                spec.host,
                spec.slots,
                spec.memory_limit,
                directory,
                fork_server_path,
                spec.pool,
                command.lifetime,
                resources=spec.resources,
                gpu_devices=spec.gpu_devices,
                package_cache=spec.package_cache,
                port=spec.port,
            )
            run_worker_node(
                config, settings, report_ready, lambda: send_event(NodeDraining(spec.name))
            )
    except Exception as error:
        logger.exception("failed")
        reason = str(error) if isinstance(error, CaravelError | OSError) else repr(error)
        if not is_ready:
            send_event(NodeFailed(spec.name, reason[:MAX_ERROR_SIZE]))
        return (
            os.EX_CONFIG
            if isinstance(error, IncompatibleVersionError) and isinstance(spec, StoreSpec)
            else 1
        )
    logger.info("stopped")
    return 0
