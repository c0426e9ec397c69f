"""The pin protocol, with the production state of three shards under random interleavings."""

import asyncio
import contextlib
import copy
import functools
import itertools
import random
import zlib
from collections import Counter

import msgspec
import pytest

from caravel.protocol.blob_pins import build_pin_id, find_blob_shard, resolve_blob_id
from caravel.protocol.blob_stripes import build_stripe_table, split_blob_id
from caravel.protocol.client_messages import DeleteRun, RunStatus
from caravel.protocol.errors import CaravelError, ClusterUnavailableError
from caravel.protocol.identifiers import build_output_blob_id, get_shard_index
from caravel.protocol.leader_messages import CheckPins
from caravel.protocol.run_data_messages import ImportedOutput, RunImports
from caravel.protocol.tasks import BlobReceipt, OutputReference, TaskOutput
from caravel.protocol.worker_messages import ClaimTasks, CommitTask
from caravel.store.blobs.ledger import BlobLedger, CollectBlobs
from caravel.store.commands import (
    AddPin,
    AddRetry,
    AddRun,
    Batch,
    CancelActiveRun,
    ClientCommand,
    decode_batch,
    encode_batch,
)
from caravel.store.history import database
from caravel.store.history.run_history import RunHistory
from caravel.store.leader import blob_pins
from caravel.store.leader.output_imports import OutputCopier
from caravel.store.runs.record import RunHeader, encode_record
from caravel.store.state import ShardState
from tests.store_support import build_plan

SHARD_COUNT = 3
TASK_COUNT = 3
PLAN = build_plan(TASK_COUNT)
DIGESTS = [bytes([index]) * 16 for index in range(3)]  # Tasks and retries often share one.
NONCE = 7


class Shard:
    """One replica. `blob_ids` is its disk, and `records` has every run that it ever saved."""

    def __init__(self, store, index, path):
        self.index, self.store, self.path = index, store, path
        self.log, self.blob_ids, self.records = [], set(), {}
        ledger = BlobLedger(replica_count=1)
        ledger.apply_membership({0: NONCE}, 1)
        self.state = ShardState(RunHistory(path), ledger)
        self.snapshot = self.empty_snapshot = 0, self.state.create_snapshot()
        self.restart()

    def restart(self):
        """Lose the unwritten history and the leader's memory. The file is ahead of the replay."""
        log_index, snapshot = self.snapshot
        self.state.history.open(snapshot.change_index)
        self.state.restore_snapshot(snapshot)
        self.records |= {run_id: run.record for run_id, run in self.state.table.runs.items()}
        for payload, expected_decisions in self.log[log_index:]:
            assert self.summarize_decisions(self.apply_entry(payload)) == expected_decisions
        self.exchange = blob_pins.PinExchange(
            self.index, self.state, self.send_message, self.propose_command, self.store.generator
        )

    def apply_entry(self, payload):
        add_run = self.state.table.add_run

        def record_run(header, *arguments, **options):
            add_run(header, *arguments, **options)
            run = self.state.table.runs.get(header.run_id)
            finished_records = self.state.table.context.finished_records
            self.records[header.run_id] = run.record if run else finished_records[-1]

        self.state.table.add_run = record_run
        try:
            return self.state.apply_batch(1, decode_batch(payload), is_leader=True)
        finally:
            del self.state.table.add_run

    def summarize_decisions(self, effects):
        outcomes = [type(outcome) for _, outcome in effects.outcomes]
        return outcomes, self.state.change_index, self.state.ledger.encode_snapshot()

    def log_commands(self, *commands):
        payload = encode_batch(Batch(1.0, list(commands)))
        effects = self.apply_entry(payload)
        self.log.append((payload, self.summarize_decisions(effects)))
        self.exchange.check_pins(effects.released_blob_ids)
        return effects

    def log_operation(self, operation):
        return self.log_commands(ClientCommand(0, operation)).outcomes[0][1]

    def propose_command(self, command):
        self.store.messages.append(functools.partial(self.log_commands, command))

    def send_message(self, shard_index, message):
        shard = self.store.shards[shard_index]
        self.store.messages.append(lambda: shard.exchange.handle_message(message))

    def store_blobs(self, blob_ids):
        self.blob_ids.update(blob_ids)
        return [BlobReceipt(0, NONCE, self.state.ledger.gc_epoch)]

    def collect_blobs(self):
        gc_epoch = self.state.ledger.gc_epoch
        self.log_commands(CollectBlobs(sorted(self.blob_ids)))
        self.blob_ids -= self.state.ledger.list_tombstones(gc_epoch).keys()

    async def save_snapshot(self):
        self.snapshot = len(self.log), self.state.create_snapshot()
        self.state.history.prune_references(self.state.change_index)
        await self.state.history.sync()

    def list_live_records(self):
        get_state = self.state.get_history_state
        return [item for run_id, item in self.records.items() if get_state(run_id) != "deleted"]


class Store:
    """Each of `messages` is a request in transit, which may be lost, repeated or delayed."""

    def __init__(self, directory, seed, stripe_weight=0):
        self.stripe_weight = stripe_weight
        self.generator = random.Random(seed)
        self.messages = []
        self.counts = Counter()
        self.shards = [Shard(self, i, directory / f"history-{i}") for i in range(SHARD_COUNT)]
        self._run_numbers = itertools.count()
        self._backup = None

    def close(self):
        for shard in self.shards:
            shard.state.history.close()

    def build_header(self, shard, failed_run_id=None):
        number = next(self._run_numbers)
        namespace = failed_run_id[16:] if failed_run_id else f"{number:012x}"
        return RunHeader(f"{shard.index:02x}{number:014x}{namespace}", None, "ada", 0)

    def choose_record(self, shard):
        records = list(shard.records.values())[-3:]
        return self.generator.choice(records) if records else None

    def send_operation(self, shard, operation, event_name):
        def log_operation():
            is_refused = isinstance(shard.log_operation(operation), CaravelError)
            self.counts[f"{event_name}_refused" if is_refused else event_name] += 1

        self.messages.append(log_operation)

    async def submit_run(self, shard):
        shard.log_operation(AddRun(self.build_header(shard), PLAN, 1, [], None))

    async def save_output(self, shard):
        if (record := self.choose_record(shard)) is None:
            return
        run_id, holder = record.header.run_id, self.generator.choice(self.shards)
        digest, task_index = self.generator.choice(DIGESTS), self.generator.randrange(TASK_COUNT)
        receipts = holder.store_blobs([build_output_blob_id(run_id, digest)])
        output = TaskOutput(digest, 10**6, None, 0.0, 0.0, receipts)
        commit_task = functools.partial(self.commit_task, run_id, task_index, output)

        def request_pin():
            pin_id = build_pin_id(run_id, digest, holder.index)
            if holder.log_operation(AddPin(pin_id, receipts)) is None:
                output.receipts, output.blob_shard_index = [], holder.index
                self.messages.append(commit_task)
            else:
                self.counts["pin_refused"] += 1

        self.messages.append(commit_task if holder is shard else request_pin)

    async def save_stripes(self, shard):
        if (record := self.choose_record(shard)) is None:
            return
        run_id, choose = record.header.run_id, self.generator.choice
        rows = [(choose(DIGESTS), choose(self.shards).index) for _ in range(3)]
        output = TaskOutput(choose(DIGESTS), 10**8, None, 0.0, 0.0, [])
        output.stripes, unpinned_rows = build_stripe_table(rows), set(rows)
        commit_task = functools.partial(self.commit_task, run_id, choose(range(TASK_COUNT)), output)

        def request_pin(digest, holder_index, receipts):
            operation = AddPin(build_pin_id(run_id, digest, holder_index), receipts)
            if self.shards[holder_index].log_operation(operation) is None:
                unpinned_rows.discard((digest, holder_index))
                if not unpinned_rows:
                    self.messages.append(commit_task)

        for digest, holder_index in rows:
            receipts = self.shards[holder_index].store_blobs([build_output_blob_id(run_id, digest)])
            self.messages.append(functools.partial(request_pin, digest, holder_index, receipts))

    def commit_task(self, run_id, task_index, output):
        claim = ClaimTasks("worker", 1, run_id, [(task_index, 0)])
        commit = CommitTask("worker", 2, run_id, task_index, None, output, False, 1)
        self.shards[get_shard_index(run_id)].log_commands(claim, commit)

    async def end_run(self, shard):
        if record := self.choose_record(shard):
            run_id = record.header.run_id
            is_final = record.status.is_final
            shard.log_operation(DeleteRun(run_id) if is_final else CancelActiveRun(run_id, "ada"))

    async def retry_run(self, shard):
        if (record := self.choose_record(shard)) and record.status is RunStatus.FAILED:
            header = self.build_header(shard, record.header.run_id)
            archive = zlib.compress(encode_record(record))
            self.send_operation(shard, AddRetry(header, archive, 1), "retry")

    async def import_output(self, shard):
        record = self.choose_record(self.generator.choice([shard, *self.shards]))
        if not record or not (references := list(filter(None, record.outputs))):
            return
        reference = msgspec.structs.replace(self.generator.choice(references))
        imports = RunImports({0: ImportedOutput(record.header.run_id, reference)})
        copier = OutputCopier(shard.index, shard.state, lambda: FakeBlobClient(self))
        is_foreign = get_shard_index(record.header.run_id) != shard.index
        event_name = "foreign_import" if is_foreign else "own_import"
        if reference.stripes:
            event_name = f"striped_{event_name}"
        elif reference.blob_shard_index is None:
            event_name = "unpinned_import"
        with contextlib.suppress(CaravelError):
            receipts = await copier.copy_outputs(imports)
            operation = AddRun(self.build_header(shard), PLAN, 1, [], None, b"", imports, receipts)
            self.send_operation(shard, operation, event_name)
        if self.generator.random() < 0.3:  # The deletion of the source races with the import.
            source = self.shards[get_shard_index(record.header.run_id)]
            source.log_operation(CancelActiveRun(record.header.run_id, "ada"))
            self.send_operation(source, DeleteRun(record.header.run_id), "deletion")

    async def deliver_message(self, shard):
        if self.messages:
            index = self.generator.randrange(len(self.messages))
            fate = self.generator.choices(["delivered", "repeated", "lost"], [8, 1, 1])[0]
            message = self.messages[index] if fate == "repeated" else self.messages.pop(index)
            if fate != "lost":
                message()

    async def advance_time(self, shard):
        shard.exchange.handle_tick()

    async def collect_blobs(self, shard):
        shard.collect_blobs()

    async def write_history(self, shard):
        await (
            shard.save_snapshot() if self.generator.random() < 0.3 else shard.state.history.sync()
        )

    async def restart_shard(self, shard):
        shard.restart()

    async def back_up_or_restore(self, shard):
        """All nodes stop for either, so no message survives."""
        self.messages.clear()
        if self._backup is None:
            self._backup = [(copy.copy(x.log), copy.copy(x.blob_ids)) for x in self.shards]
            return
        for item, (log, blob_ids) in zip(self.shards, self._backup, strict=True):
            item.log, item.blob_ids, item.records = log, blob_ids, {}
            item.snapshot = item.empty_snapshot
            item.state.history.close()
            database.remove_database(item.path)
            item.restart()
        self._backup = None

    async def execute_random_step(self):
        weights = {
            self.submit_run: 3,
            self.save_output: 18,
            self.save_stripes: self.stripe_weight,
            self.end_run: 4,
            self.retry_run: 3,
            self.import_output: 4,
            self.deliver_message: 50 + 4 * self.stripe_weight,
            self.advance_time: 12,
            self.collect_blobs: 4,
            self.write_history: 4,
            self.restart_shard: 1,
            self.back_up_or_restore: 0.2,
        }
        [step] = self.generator.choices(list(weights), list(weights.values()))
        await step(self.generator.choice(self.shards))
        if step == self.collect_blobs:
            self.check_outputs_are_readable()

    def has_blob(self, run_id, blob_id):
        return all(
            resolve_blob_id(item) in self.shards[find_blob_shard(run_id, item)].blob_ids
            for item in split_blob_id(blob_id)
        )

    def list_referenced_blobs(self):
        return [
            (record.header.run_id, blob_id)
            for shard in self.shards
            for record in shard.list_live_records()
            for reference in filter(None, record.outputs)
            for blob_id in split_blob_id(reference.get_blob_id(record.header.run_id))
        ]

    def check_outputs_are_readable(self):
        assert all(itertools.starmap(self.has_blob, self.list_referenced_blobs()))

    async def check_nothing_leaks(self):
        """Without further faults, the disks keep exactly what undeleted runs reference."""
        self.messages.clear()
        for shard in self.shards:
            for run_id in list(shard.state.table.runs):
                shard.log_operation(CancelActiveRun(run_id, "ada"))
            shard.restart()
            await shard.state.history.sync()
        for _, shard in itertools.product(range(100), self.shards):
            shard.exchange.handle_tick()
            while self.messages:
                self.messages.pop()()
        for shard in self.shards:
            shard.collect_blobs()
            expected_ids = {
                resolve_blob_id(blob_id)
                for run_id, blob_id in self.list_referenced_blobs()
                if find_blob_shard(run_id, blob_id) == shard.index
            }
            assert shard.blob_ids == expected_ids
            await shard.state.history.sync()
            assert shard.state.list_referenced_blobs(b"", 1000) == sorted(expected_ids)


class FakeBlobClient:
    def __init__(self, store):
        self._store = store

    async def read_blob(self, run_id, blob_id, timeout_s):
        if not self._store.has_blob(run_id, blob_id):
            raise ClusterUnavailableError("no replica has a copy")
        return b""

    async def upload_blobs(self, shard_index, blobs, timeout_s):
        return self._store.shards[shard_index].store_blobs(blobs)

    def close(self):
        pass


@pytest.fixture(autouse=True)
def audit_often_and_in_small_pages(monkeypatch):
    monkeypatch.setattr(blob_pins, "AUDIT_PAGE_SIZE", 4)
    monkeypatch.setattr(blob_pins, "AUDIT_PAGE_TICK_COUNT", 1)
    monkeypatch.setattr(blob_pins, "AUDIT_PAUSE_TICK_COUNT", 2)


def explore_interleavings(directory, seed, stripe_weight):
    async def execute_steps():
        with contextlib.closing(Store(directory, seed, stripe_weight)) as store:
            for _ in range(1200):
                await store.execute_random_step()
            await store.check_nothing_leaks()
            for shard in store.shards:
                for run_id in shard.records:
                    shard.log_operation(DeleteRun(run_id))
            await store.check_nothing_leaks()
            assert not any(shard.blob_ids for shard in store.shards)
            return store.counts

    directory.mkdir()
    return asyncio.run(execute_steps())


def explore_seeds(directory, seeds, stripe_weight=0):
    counts = (explore_interleavings(directory / str(x), x, stripe_weight) for x in seeds)
    return sum(counts, Counter())


def test_outputs_stay_readable_and_no_blob_leaks(tmp_path):
    counts = explore_seeds(tmp_path, range(12))
    event_names = ["own_import", "own_import_refused", "foreign_import", "retry", "pin_refused"]
    assert all(counts[name] for name in event_names), counts


def test_striped_outputs_stay_readable_and_no_stripe_leaks(tmp_path):
    counts = explore_seeds(tmp_path, range(12), stripe_weight=16)
    event_names = ["striped_own_import", "striped_foreign_import", "retry"]
    assert all(counts[name] for name in event_names), counts


def test_exploration_finds_an_unreferenced_stripe(tmp_path, monkeypatch):
    list_blob_ids = OutputReference.list_blob_ids
    monkeypatch.setattr(OutputReference, "list_blob_ids", lambda *x: list_blob_ids(*x)[:2])
    with pytest.raises(AssertionError):
        explore_seeds(tmp_path, range(12), stripe_weight=16)


def ignore_whether_run_is_final(monkeypatch):
    report_pins = blob_pins.PinExchange._report_obsolete_pins

    def report_pins_of_active_runs(exchange):
        with monkeypatch.context() as patch:
            patch.setattr(exchange._state, "get_history_state", lambda run_id: "finished")
            report_pins(exchange)

    monkeypatch.setattr(blob_pins.PinExchange, "_report_obsolete_pins", report_pins_of_active_runs)


def accept_stale_receipts(monkeypatch):
    add_pin = ShardState._add_pin

    def add_pin_with_new_receipts(state, operation):
        receipts = [BlobReceipt(0, NONCE, state.ledger.gc_epoch)]
        return add_pin(state, AddPin(operation.pin_id, receipts))

    monkeypatch.setattr(ShardState, "_add_pin", add_pin_with_new_receipts)


def skip_audit(monkeypatch):
    monkeypatch.setattr(blob_pins.PinExchange, "_audit_next_page", lambda exchange: None)


@pytest.mark.parametrize(
    "add_bug", [ignore_whether_run_is_final, accept_stale_receipts, skip_audit]
)
def test_exploration_finds_seeded_bug(tmp_path, monkeypatch, add_bug):
    add_bug(monkeypatch)
    with pytest.raises(AssertionError):
        explore_seeds(tmp_path, range(12))


def test_shard_that_has_lost_a_run_does_not_end_its_pins(tmp_path):
    with contextlib.closing(Store(tmp_path, seed=0)) as store:
        owner = store.shards[0]
        pin_id = build_pin_id(store.build_header(owner).run_id, DIGESTS[0], holder_index=1)
        owner.exchange.handle_message(CheckPins([pin_id]))
        owner.exchange.handle_tick()
        assert store.messages == []


def test_rollback_undoes_later_additions_and_removals_of_pins(tmp_path):
    kept_id, late_id = (build_pin_id("0" * 28, digest, 1) for digest in DIGESTS[:2])
    blob_ids = [resolve_blob_id(kept_id), resolve_blob_id(late_id)]
    with contextlib.closing(RunHistory(tmp_path / "history")) as history:
        history.open(min_index=0)
        history.add_pin(1, kept_id)
        history.add_pin(2, late_id)
        history.remove_pins(3, {kept_id: 1})
        asyncio.run(history.sync())
        assert history.find_pins(9, blob_ids) == {late_id: 2}
        history.roll_back(1)
        assert history.find_pins(9, blob_ids) == {kept_id: 1}
