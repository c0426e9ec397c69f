"""The production shard state and leader logic, over an in-memory history and blob directory."""

from types import SimpleNamespace
from unittest.mock import patch

from msgspec import msgpack
from msgspec.structs import replace

from caravel.protocol.tasks import BlobReceipt
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from caravel.store.commands import ClientCommand, decode_batch
from caravel.store.leader.batcher import CommandBatcher
from caravel.store.leader.worker_gateway import TICK_INTERVAL_S, WorkerGateway
from caravel.store.runs.record import decode_record
from caravel.store.state import ShardSnapshot, ShardState

UPLOAD_RETRY_INTERVAL_S = 0.5


def _run_coroutine(coroutine):
    """Return the result of a coroutine that only ever yields to the event loop."""
    try:
        while True:
            coroutine.send(None)
    except StopIteration as stop:
        return stop.value


class FakeHistory:
    """The part of RunHistory that ShardState uses. A deleted run has the archive None."""

    def __init__(self):
        self.archives = {}
        self.blob_ids = {}

    def add_run(self, change_index, result, archive, blob_ids):
        self.archives[result.info.id], self.blob_ids[result.info.id] = archive, blob_ids

    def add_row(self, row):
        self.archives[row.info.id], self.blob_ids[row.info.id] = row.archive, row.blob_ids

    def delete_run(self, change_index, run_id):
        self.archives[run_id] = None
        del self.blob_ids[run_id]

    def get_run_state(self, change_index, run_id):
        if run_id not in self.archives:
            return "absent"
        return "finished" if self.archives[run_id] else "deleted"

    def get_keyed_run(self, change_index, user, key):
        return None

    def get_run_blob_ids(self, run_id):
        return self.blob_ids[run_id]

    def find_referenced_blobs(self, change_index, blob_ids):
        return self.list_referenced_blobs(b"", None).intersection(blob_ids)

    def list_referenced_blobs(self, after_id, limit):
        return set().union(*self.blob_ids.values())


class StoreApplication:
    """The state machine of one replica process."""

    def __init__(self, replica, system):
        self._replica, self._system, self._clock = replica, system, replica.clock
        self._history = FakeHistory()
        self.ledger = BlobLedger(len(replica.shard.replicas))
        self.state = ShardState(self._history, self.ledger)
        self.gateway = None
        self._connections = []

    def get_record(self, run_id):
        if run := self.state.table.runs.get(run_id):
            return run.record
        archive = self._history.archives.get(run_id)
        return archive and decode_record(archive)

    def list_referenced_blobs(self):
        return self.state.list_referenced_blobs(b"", 10_000)

    def apply_entry(self, index, payload):
        if self.gateway is None:
            effects = self._apply_batch(index, decode_batch(payload), is_leader=False)
        else:
            batch = self._batcher.proposed_batches.popleft()
            assert batch == decode_batch(payload), "safety: a leader applied another's proposal"
            effects = self._apply_batch(index, batch, is_leader=True)
            self._handle_effects(effects)
        if effects.collections:
            self._schedule_sweep()
        self._system.checker.check_entry(index, self, effects)

    def _apply_batch(self, index, batch, is_leader):
        rules = replace(batch.rules, max_blob_tombstone_count=self._system.max_tombstone_count)
        return self.state.apply_batch(index, replace(batch, rules=rules), is_leader)

    def _handle_effects(self, effects):
        self._batcher.propose_batches()
        self.gateway.handle_effects(effects)
        for request_id, outcome in effects.outcomes:
            self._outcome_callbacks[request_id](outcome)

    def apply_membership(self, nonces, replica_count):
        self.ledger.apply_membership(nonces, replica_count)

    def revoke_receipts(self):
        if self.gateway is not None:
            self._batcher.add_command(CollectBlobs([], revocation_id=1))

    def save_snapshot(self):
        state = msgpack.encode(_run_coroutine(self.state.capture_snapshot()))
        return state, dict(self._history.archives), dict(self._history.blob_ids)

    def load_snapshot(self, data):
        self._history.archives, self._history.blob_ids = map(dict, data[1:])
        self.state.restore_snapshot(msgpack.decode(data[0], type=ShardSnapshot))
        self._schedule_sweep()

    def is_complete(self):
        """Repair blobs from reachable peers. No other repair runs, which is the worst case."""
        self._sweep_blobs()
        return self._replica.fetch_blobs(self.list_referenced_blobs())

    def store_blob(self, blob_id):
        """Return a receipt, or None while the replica's nonce is not applied."""
        replica, nonce = self._replica, self._replica.core.state.nonce
        if nonce != self.ledger.get_logged_nonce(replica.replica_index):
            return None
        replica.disk.blob_ids.add(blob_id)
        return BlobReceipt(replica.replica_index, nonce, replica.disk.swept_epoch)

    def _schedule_sweep(self):
        self._replica.process.call_later(self._clock.random.expovariate(10), self._sweep_blobs)

    def _sweep_blobs(self):
        disk = self._replica.disk
        collected_ids = disk.blob_ids.intersection(self.ledger.list_tombstones(disk.swept_epoch))
        collected_ids -= self.state.find_referenced_blobs(collected_ids)
        disk.blob_ids -= collected_ids
        disk.swept_epoch = max(disk.swept_epoch, self.ledger.gc_epoch)
        self._system.counters["deleted blob copies"] += len(collected_ids)

    def handle_leadership(self, is_leader):
        if not is_leader:
            self.gateway = None
            self._batcher.close()
            while self._connections:
                self._connections.pop().close()
            return
        process = self._replica.process
        # Only busy polling uses `call_soon`, and it has no effect in simulated time.
        loop = SimpleNamespace(call_later=process.start_timer, call_soon=lambda callback: None)
        with patch("asyncio.get_running_loop", lambda: loop):
            self._batcher = CommandBatcher(
                self._replica.core, self.state.count_ready_tasks, self.state.table.runs.get
            )
        self._outcome_callbacks = []
        self.gateway = WorkerGateway(self.state, self._batcher, list)
        process.call_later(TICK_INTERVAL_S, self._handle_tick, self.gateway)

    def _handle_tick(self, gateway):
        if gateway is not self.gateway:
            return
        self._replica.process.call_later(TICK_INTERVAL_S, self._handle_tick, gateway)
        gateway.handle_tick()
        # Production keeps recent uploads, but safety must not depend on that.
        if self._clock.draw_boolean(self._system.collection_rate):
            self._batcher.add_command(CollectBlobs(sorted(self._replica.disk.blob_ids)))
        self._batcher.propose_batches()

    def accept_connection(self, connection):
        if self.gateway is None:
            connection.close()
        else:
            self._connections.append(connection)
            self.gateway.accept_connection(connection)

    def execute_operation(self, operation, on_outcome):
        if self.gateway is not None:
            self._batcher.add_command(ClientCommand(len(self._outcome_callbacks), operation))
            self._outcome_callbacks.append(on_outcome)


def upload_blob(system, node, process, blob_id, on_receipts):
    """Send a blob to all replicas, repeatedly, until a majority has returned receipts."""
    replicas, receipts = system.shard.replicas, {}
    is_finished = False  # It stays so if `replicas` grows.

    def receive_receipt(receipt):
        nonlocal is_finished
        if not is_finished:
            receipts[receipt.replica_index] = receipt
            if is_finished := len(receipts) > len(replicas) // 2:
                on_receipts(list(receipts.values()))

    def store_blob(replica):
        if receipt := replica.application.store_blob(blob_id):
            system.network.send(replica.index, node, process.run_step, receive_receipt, receipt)

    def send_blob():
        if not is_finished:
            for replica in replicas:
                system.network.send(
                    node, replica.index, replica.process.run_step, store_blob, replica
                )
            process.call_later(UPLOAD_RETRY_INTERVAL_S, send_blob)

    send_blob()
