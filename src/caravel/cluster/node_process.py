"""The body of a node process, after the launcher has forked it."""

import logging
import os
import shutil
import socket
from pathlib import Path

import msgspec

from caravel.cluster.launcher_messages import NodeFailed, NodeReady, StartNode, StoreSpec
from caravel.cluster.layout import get_log_file
from caravel.cluster.node_logging import configure_logging
from caravel.cluster.process_control import set_process_name
from caravel.configuration.worker_settings import WorkerSettings
from caravel.protocol.errors import CaravelError
from caravel.protocol.limits import MAX_ERROR_SIZE
from caravel.store.node import run_store_node
from caravel.worker.node import run_worker_node

logger = logging.getLogger(__name__)


def run_node(
    command: StartNode, cluster_directory: Path, fork_server_path: str, parent_socket: socket.socket
) -> int:
    """Run the node of `command` until it stops, and return the process's exit code."""
    spec, config = command.spec, command.config
    directory = Path(spec.directory)

    def report_outcome(event: NodeReady | NodeFailed) -> None:
        if parent_socket.fileno() != -1:
            with parent_socket:
                parent_socket.send(msgspec.msgpack.encode(event))

    def report_ready(address: str) -> None:
        logger.info("ready at address=%s", address)
        report_outcome(NodeReady(spec.name, os.getpid(), address))

    try:
        set_process_name(spec.name)
        configure_logging(spec.name, get_log_file(cluster_directory, spec.name))
        if isinstance(spec, StoreSpec):
            run_store_node(config, spec.shard_index, spec.replica_index, directory, report_ready)
        else:
            shutil.rmtree(directory, ignore_errors=True)  # Spill files of an earlier incarnation.
            directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            settings = WorkerSettings(
                spec.name, spec.host, spec.slots, spec.memory_limit, directory, fork_server_path
            )
            run_worker_node(config, settings, report_ready)
    except Exception as error:
        logger.exception("failed")
        reason = str(error) if isinstance(error, CaravelError | OSError) else repr(error)
        report_outcome(NodeFailed(spec.name, reason[:MAX_ERROR_SIZE]))
        return 1
    logger.info("stopped")
    return 0
