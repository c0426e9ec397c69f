"""Patches of node processes, for faults that must hit one exact step. Each returns a patch."""

import asyncio
import itertools
import os
import time
from pathlib import Path
from unittest.mock import patch

import caravel
from caravel.protocol.worker_messages import Delegate
from caravel.raft import compaction, core
from caravel.raft.directory import WalFile
from caravel.store.blobs import collector
from caravel.store.leader.running_tasks import RunningTaskReader
from caravel.store.leader.silence_limit import MAX_SILENCE_TICK_COUNT, SilenceLimit
from caravel.worker.data.download import Download
from caravel.worker.data.server import ReaderConnection
from caravel.worker.execution.executor_pool import ExecutorPool
from caravel.worker.execution.task_runner import TaskRunner
from caravel.worker.network import WorkerNetwork
from caravel.worker.scheduling.dispatcher import Dispatcher
from caravel.worker.scheduling.placement import Placer

BLOCKED_SYNC_FILE_NAME = "blocked-sync"


def build_patch_environment(directory, patch_functions):
    """Return the variables that make the nodes of a cluster apply `patch_functions`."""
    if not patch_functions:
        return {}
    harness_directory = Path(__file__).parent
    paths = [harness_directory / "site", harness_directory.parents[2], os.getenv("PYTHONPATH")]
    return {
        "PYTHONPATH": os.pathsep.join(str(path) for path in paths if path),
        "FAULT_PATCHES": " ".join(f"{item.__module__}:{item.__name__}" for item in patch_functions),
        "FAULT_DIRECTORY": str(directory),
    }


def start_patched_cluster(directory, patch_functions, /, **options):
    """Return a `LocalCluster` whose nodes apply `patch_functions`."""
    with patch.dict(os.environ, build_patch_environment(directory, patch_functions)):
        return caravel.LocalCluster(**options)


def enable_failpoint(directory, failpoint, signal_number):
    """Make the next worker that reaches `failpoint` send itself `signal_number`."""
    # A symbolic link appears atomically together with its contents.
    (directory / failpoint.__name__).symlink_to(str(int(signal_number)))


def find_triggered_pid(directory, failpoint):
    return next((int(path.suffix[1:]) for path in directory.glob(f"{failpoint.__name__}.*")), None)


def signal_after_return():
    return _patch_method(signal_after_return, Dispatcher, "handle_task_success")


def signal_after_commit():
    return _patch_method(signal_after_commit, Dispatcher, "_handle_report_result")


def signal_after_claim():
    return _patch_method(signal_after_claim, Placer, "accept_delegation")


def signal_during_restore():
    def is_restore(spec, output):
        return spec.expected_digest is not None

    return _patch_method(signal_during_restore, Dispatcher, "handle_task_success", is_restore)


def signal_delegation_receiver():
    accept_delegation = Placer.accept_delegation

    def signal_and_accept(placer, result):
        holders = {output.holder for spec in result.specs for output in spec.inputs}
        if holders - {None, placer._state.worker_id}:
            _trigger_failpoint(signal_delegation_receiver)
        accept_delegation(placer, result)

    return patch.object(Placer, "accept_delegation", signal_and_accept)


def signal_offer_receiver():
    return _patch_method(signal_offer_receiver, Placer, "place_offer")


def signal_delegation_sender():
    send_to_store = WorkerNetwork.send_to_store

    def send_and_signal(network, shard_index, message):
        send_to_store(network, shard_index, message)
        if isinstance(message, Delegate) and any(
            item.worker_id != network._registration.worker_id for item in message.delegations
        ):
            # Connections write at the end of the loop iteration.
            asyncio.get_running_loop().call_soon(_trigger_failpoint, signal_delegation_sender)

    return patch.object(WorkerNetwork, "send_to_store", send_and_signal)


def signal_transfer_receiver():
    return _patch_method(signal_transfer_receiver, Download, "record_data")


def signal_transfer_sender():
    send_data = ReaderConnection.send_data

    def send_half_and_signal(connection, transfer_id, content, offset, size):
        if not isinstance(content, bytes) and size > 1:
            send_data(connection, transfer_id, content, offset, size // 2)
            _trigger_failpoint(signal_transfer_sender)
            offset, size = offset + size // 2, size - size // 2
        send_data(connection, transfer_id, content, offset, size)

    return patch.object(ReaderConnection, "send_data", send_half_and_signal)


def signal_during_revocation():
    return _patch_method(signal_during_revocation, TaskRunner, "handle_execution_revoked")


def signal_before_output_write():
    return _patch_method(signal_before_output_write, TaskRunner, "allocate_output")


def interrupt_output_writes():
    """Delay each write. Kill the executor in the first attempt of every fourth `compute_array`."""
    send_destination, write_indices = ExecutorPool.send_destination, itertools.count()

    def send_or_kill(pool, execution, destination):
        spec = execution.spec
        # A file, because the next attempt runs on another worker.
        path = Path(os.environ["FAULT_DIRECTORY"], f"attempted-{spec.run_id}-{spec.task_index}")
        is_candidate = spec.template.name == "compute_array" and not path.exists()
        path.touch()
        if execution.executor and is_candidate and next(write_indices) % 4 == 1:
            execution.executor.kill()
        else:
            send_destination(pool, execution, destination)

    def send_later(*arguments):
        asyncio.get_running_loop().call_later(0.05, send_or_kill, *arguments)

    return patch.object(ExecutorPool, "send_destination", send_later)


def buffer_unsynced_wal_writes():
    """Keep unsynced writes in the process, so that SIGKILL loses them as a power loss does."""
    write, sync = WalFile.write, WalFile.sync

    def buffer_write(wal_file, offset, data):
        vars(wal_file).setdefault("unsynced_writes", []).append((offset, data))

    def write_and_sync(wal_file):
        while Path(os.environ["FAULT_DIRECTORY"], BLOCKED_SYNC_FILE_NAME).exists():
            time.sleep(0.02)
        while vars(wal_file).get("unsynced_writes"):
            write(wal_file, *wal_file.unsynced_writes.pop(0))
        sync(wal_file)

    return patch.multiple(WalFile, write=buffer_write, sync=write_and_sync)


def disable_quorum_timeout():
    """A leader without a quorum never steps down, as if its clock had stopped."""
    return patch.object(core, "QUORUM_TIMEOUT_S", float("inf"))


def extend_silence_limit():
    """For tests without faults: a worker that a busy machine delays for 2 s repeats no task."""

    def select_max_limit(limit, worker_count, is_responsive):
        limit.tick_count = MAX_SILENCE_TICK_COUNT

    return patch.object(SilenceLimit, "update_limit", select_max_limit)


def extend_running_task_timeouts():
    """A run's end otherwise omits the attempts of a worker that answers after 0.25 or 1 s."""
    query_owners = RunningTaskReader._query_owners

    def query_with_long_timeout(reader, run, includes_logs, worker_ids=None, timeout_s=None):
        return query_owners(reader, run, includes_logs, worker_ids, timeout_s=60.0)

    return patch.object(RunningTaskReader, "_query_owners", query_with_long_timeout)


def take_frequent_snapshots():
    return patch.multiple(
        compaction, RAFT_SNAPSHOT_INTERVAL_BYTES=128 << 10, RAFT_RETAINED_LOG_BYTES=16 << 10
    )


def collect_orphan_blobs_early():
    """Uploads can then be collected before the entry that references them commits."""
    return patch.object(collector, "ORPHAN_DELAY_S", 1.0)


# These make a short campaign reach code that otherwise runs only after many minutes.
FREQUENT_MAINTENANCE = (take_frequent_snapshots, collect_orphan_blobs_early)


def _patch_method(failpoint, owner, method_name, condition=lambda *arguments: True):
    method = getattr(owner, method_name)

    def signal_and_call(instance, *arguments):
        if condition(*arguments):
            _trigger_failpoint(failpoint)
        return method(instance, *arguments)

    return patch.object(owner, method_name, signal_and_call)


def _trigger_failpoint(failpoint):
    path = Path(os.environ["FAULT_DIRECTORY"], failpoint.__name__)
    try:
        signal_number = int(os.readlink(path))  # A campaign may remove the renamed link at once.
        path.rename(f"{path}.{os.getpid()}")
    except FileNotFoundError:
        return
    os.kill(os.getpid(), signal_number)
