"""One period of leadership: builds the leader's parts and routes effects to them."""

import asyncio
import contextlib
import random
import shutil
import time
from collections.abc import Callable
from pathlib import Path

from caravel.protocol.blob_messages import DiskSpace
from caravel.protocol.leader_messages import (
    Acknowledgement,
    AddressReport,
    BacklogReport,
    LeaderMessage,
)
from caravel.protocol.limits import KIB
from caravel.protocol.quotas import QuotaReport
from caravel.protocol.shard_map import ShardMap
from caravel.raft.node import RaftNode
from caravel.store.commands import DiscardStagedRun
from caravel.store.leader.address_exchange import AddressExchange
from caravel.store.leader.admission import AdmissionControl
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.blob_pins import PinExchange
from caravel.store.leader.client_gateway import ClientGateway
from caravel.store.leader.disk_monitor import DiskMonitor
from caravel.store.leader.disk_watchdog import DiskWatchdog
from caravel.store.leader.final_failures import FinalFailures
from caravel.store.leader.key_transfers import KeyTransfers
from caravel.store.leader.output_imports import OutputCopier
from caravel.store.leader.peer_leaders import PeerLeaders
from caravel.store.leader.pipeline_requests import PipelineRequests
from caravel.store.leader.quotas.service import QuotaService
from caravel.store.leader.schedule_runner import ScheduleRunner
from caravel.store.leader.submissions import RunSubmissions
from caravel.store.leader.upload_allowances import UploadAllowances
from caravel.store.leader.worker_gateway import TICK_INTERVAL_S, WorkerGateway
from caravel.store.pipelines.replica_clocks import ReplicaClocks
from caravel.store.state import BatchEffects, ShardState
from caravel.store_client.blobs.client import BlobClient

# Bounds the rate of elections when the disks of all replicas are full.
FULL_DISK_TRANSFER_INTERVAL_S = 5.0
BACKLOG_REPORT_INTERVAL_S = 0.15
DISK_CHECK_INTERVAL_SIZE = 256 * KIB  # Of log entries. Each tick checks too.


class LeaderService:
    def __init__(
        self,
        shard_index: int,
        directory: Path,
        state: ShardState,
        raft: RaftNode,
        build_shard_map: Callable[[], ShardMap],
        uses_bucket: bool,
    ) -> None:
        def get_shards() -> list[list[str]]:
            return build_shard_map().shards

        self.batcher = CommandBatcher(raft, state.count_ready_tasks, state.table.runs.get)
        for run_id in state.staged_runs.runs:  # Its client sends the submission again.
            self.batcher.add_operation(DiscardStagedRun(run_id))
        self.workers = WorkerGateway(state, self.batcher, get_shards)
        # After an election, one loop iteration reads the resent commands of every worker.
        self.workers.on_activity = raft.send_overdue_heartbeats
        self._failures = FinalFailures(
            state.table, self.workers.registry, self.workers.running_tasks, self.batcher.add_command
        )
        self.workers.add_failure = self._failures.add_failure
        self.peers = PeerLeaders(shard_index, raft.credentials, get_shards)
        self.peers.on_message = self._handle_peer_message
        self._addresses = AddressExchange(
            shard_index, build_shard_map, self.peers.broadcast_message, self.batcher.add_operation
        )
        self._keys = KeyTransfers(shard_index, state, self.batcher, self.peers, get_shards)
        self.peers.has_key_fence = self._keys.has_fence
        self.peers.on_acknowledgement = self._handle_acknowledgement
        self._pins = PinExchange(
            shard_index, state, self.peers.send_message, self.batcher.add_command, random.Random()
        )
        self._shard_index = shard_index
        self._next_report_time = 0.0
        self._has_reported_runs = False
        self.admission = AdmissionControl(directory, lambda: state.history.unwritten_size)
        self.admission.on_disk_full = self._transfer_leadership
        self.admission.describe_omission = self._addresses.describe_omission
        self.workers.describe_excess = self.admission.describe_excess
        allowances = self._allowances = UploadAllowances(state.table, uses_bucket)
        self.workers.compute_upload_allowance = allowances.compute_allowance
        with contextlib.suppress(OSError):  # The first measurement waits for a lost replica.
            disk = shutil.disk_usage(directory)
            allowances.record_disks([DiskSpace(disk.free, disk.total)])
        self._disks = DiskMonitor(
            directory,
            shard_index,
            get_shards,
            raft.credentials,
            lambda: self.batcher.proposed_size,
            allowances.record_disks,
        )
        self.admission.is_majority_full = self._disks.is_majority_full
        self.batcher.on_proposal = self._handle_proposal
        self._history = state.history
        self._raft = raft
        self._disk_watchdog = DiskWatchdog(raft, state.history)
        self._next_transfer_time = time.monotonic() + FULL_DISK_TRANSFER_INTERVAL_S
        for run_id, run in state.table.runs.items():
            self.admission.add_saved_run(run_id, run.record.header.user, run.record.plan)
            added_count = len(run.record.outputs) - run.record.plan.task_count
            self.admission.extend_run(run_id, {"task_count": added_count})
        registry = self.workers.registry
        copier = OutputCopier(
            shard_index, state, lambda: BlobClient(get_shards(), raft.credentials)
        )
        submissions = RunSubmissions(
            shard_index, state, raft, self.batcher, registry, self.admission, copier, self._keys
        )
        clocks = ReplicaClocks(shard_index, raft)
        self.schedules = ScheduleRunner(state.pipelines, clocks, self.batcher, submissions)
        pipelines = PipelineRequests(
            shard_index, state, raft, self.batcher, submissions, self.schedules
        )
        self._quotas = QuotaService(
            shard_index,
            state,
            raft,
            self.batcher,
            self.workers,
            self.peers,
            lambda: len(get_shards()),
        )
        self.clients = ClientGateway(
            state, raft, self.batcher, self.workers, submissions, self._quotas, pipelines
        )
        self.clients.queries.is_refusing_uploads = self._disks.is_refusing_uploads
        self._check_disk_space()
        self._schedule_tick()

    def handle_effects(self, effects: BatchEffects) -> None:
        self.batcher.propose_batches()
        self._quotas.enforcer.apply_table_change()
        self.workers.handle_effects(effects)
        for request_id, outcome in effects.outcomes:
            self.batcher.set_outcome(request_id, outcome)
        for run_id, task_count, plan_size in effects.run_growths:
            self.admission.extend_run(run_id, {"task_count": task_count, "plan_size": plan_size})
        for result in effects.final_results:
            self.admission.release_run(result.info.id)
            self._quotas.enforcer.remove_run(result.info.id)
            self.clients.queries.complete_watches(
                result, result.info.id not in effects.archiving_run_ids
            )
        self.clients.queries.complete_output_watches()
        if effects.released_blob_ids:
            self._pins.check_pins(effects.released_blob_ids)

    def close(self) -> None:
        self._timer.cancel()
        self._disks.close()
        self._failures.close()
        self.batcher.close()
        self.clients.close()
        self.schedules.close()
        self._keys.close()
        self._quotas.close()
        self.peers.close()

    def _transfer_leadership(self) -> None:
        """Let another replica lead, so that one full or hung disk does not stop the shard."""
        if (now := time.monotonic()) >= self._next_transfer_time:
            self._next_transfer_time = now + FULL_DISK_TRANSFER_INTERVAL_S
            for indices in self._disks.list_unfit_replicas(self._history.unwritten_size):
                if self._raft.transfer_leadership_avoiding(indices):
                    return

    def _handle_proposal(self) -> None:
        if self.batcher.proposed_size >= self._checked_size + DISK_CHECK_INTERVAL_SIZE:
            self._check_disk_space()

    def _check_disk_space(self) -> None:
        """Keep the last space for cancellations and deletions. A full log ends its replica."""
        self._checked_size = self.batcher.proposed_size
        unwritten_size = self._history.unwritten_size
        is_own_disk_full = self._disks.is_own_disk_full(unwritten_size)
        is_held = is_own_disk_full or self._disks.must_hold_commits(unwritten_size)
        self.batcher.set_task_hold(is_held)
        if is_own_disk_full and not self._disks.is_majority_full(unwritten_size):
            self._transfer_leadership()

    def _handle_peer_message(self, message: LeaderMessage) -> None:
        if isinstance(message, AddressReport):
            self._addresses.handle_report(message)
        elif isinstance(message, QuotaReport):
            self._quotas.handle_report(message)
        elif isinstance(message, BacklogReport):
            self.workers.hints.backlogs.apply_report(message)
        else:
            self._pins.handle_message(message)

    def _handle_acknowledgement(self, shard_index: int, reply: Acknowledgement) -> None:
        self._addresses.handle_acknowledgement(shard_index, reply)
        self._keys.handle_acknowledgement(shard_index, reply)

    def _exchange_backlogs(self) -> None:
        if (now := time.monotonic()) < self._next_report_time:
            return
        self._next_report_time = now + BACKLOG_REPORT_INTERVAL_S
        backlogs = self.workers.hints.backlogs
        backlogs.remove_expired_entries()
        report = backlogs.build_report(self._shard_index)
        if report.backlogs or self._has_reported_runs:
            self.peers.broadcast_message(report)
        self._has_reported_runs = bool(report.backlogs)

    def _schedule_tick(self) -> None:
        self._timer = asyncio.get_running_loop().call_later(TICK_INTERVAL_S, self._handle_tick)

    def _handle_tick(self) -> None:
        self._schedule_tick()
        self.workers.handle_tick()
        for command in self._allowances.list_due_releases():
            self.batcher.add_command(command)
        self._exchange_backlogs()
        self._quotas.enforcer.handle_tick()
        self._addresses.send_due_report()
        self._pins.handle_tick()
        self.schedules.start_due_firings()
        self._check_disk_space()
        if self._disk_watchdog.detect_hang():
            self._transfer_leadership()
        self.batcher.propose_batches()
