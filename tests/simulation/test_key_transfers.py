"""Keys move between the production states of several shards, in random interleavings."""

import asyncio
import itertools
import random
from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest

from caravel.protocol.errors import CaravelError, KeyMovedError
from caravel.protocol.identifiers import generate_run_id, get_shard_index
from caravel.protocol.key_buckets import list_key_owners, select_key_shard
from caravel.protocol.leader_messages import Acknowledgement
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import AddRun, Batch, ClientCommand, decode_batch, encode_batch
from caravel.store.leader import key_transfers
from caravel.store.runs.record import RunHeader
from caravel.store.state import ShardState
from tests.simulation.store import FakeHistory
from tests.store_support import build_plan

SHARD_COUNT = 4
PLAN = build_plan()


class KeyHistory(FakeHistory):
    def __init__(self):
        super().__init__()
        self.keys, self._change_indices = {}, {}

    def add_key(self, change_index, user, key, run_id, fingerprint):
        assert (user, key) not in self.keys
        self.keys[user, key], self._change_indices[user, key] = (run_id, fingerprint), change_index

    def get_keyed_run(self, change_index, user, key):
        return self.keys.get((user, key))

    async def list_keys(self, after, after_index, limit):
        keys = [x for x, index in self._change_indices.items() if x > after and index > after_index]
        return [(*key, *self.keys[key]) for key in sorted(keys)[:limit]]


class Shard:
    """It stands in for its own batcher and its peers. Each step takes a random number of turns."""

    def __init__(self, index, shards, generator):
        self.index, self._shards, self._generator = index, shards, generator
        ledger = BlobLedger(1)
        ledger.are_receipts_current = lambda *_: True
        self.state, self._proposals = ShardState(KeyHistory(), ledger), set()
        self._start_leader()

    def _start_leader(self):
        self.transfers = key_transfers.KeyTransfers(self.index, self.state, self, self, list)

    def replace_leader(self):
        """The earlier leader's proposals may still be applied."""
        self.transfers.close()
        self.state.restore_snapshot(self.state.create_snapshot())
        self._start_leader()

    async def yield_turns(self):
        for _ in range(self._generator.randrange(8)):
            await asyncio.sleep(0)

    async def execute_operation(self, operation):
        async def apply_operation():
            await self.yield_turns()
            batch = decode_batch(encode_batch(Batch(1.0, [ClientCommand(0, operation)])))
            return self.state.apply_batch(1, batch, True).outcomes[0][1]

        self._proposals.add(proposal := asyncio.create_task(apply_operation()))
        if isinstance(outcome := await asyncio.shield(proposal), CaravelError):
            raise outcome
        return outcome

    def connect_shard(self, index):
        async def call(request, *_):
            await self.yield_turns()
            return await self._shards[index].transfers.give_keys(request)

        return SimpleNamespace(call=call, close=lambda: None)

    async def submit_key(self, key):
        self.state.keys.require_owner(self.index, "ada", key)
        header = RunHeader(generate_run_id(self.index), None, "ada", 0)
        return await self.execute_operation(AddRun(header, PLAN, 1, [], key))


@pytest.mark.parametrize("seed", range(10))
def test_key_gives_one_run_while_shards_are_added_and_leaders_change(seed, monkeypatch):
    monkeypatch.setattr(key_transfers, "SCANNED_KEY_COUNT", 7)
    monkeypatch.setattr(key_transfers, "SOURCE_TIMEOUT_S", 1e-3)
    monkeypatch.setattr(key_transfers, "SOURCE_POLL_INTERVAL_S", 1e-4)
    generator, shards, run_ids = random.Random(seed), [], defaultdict(set)

    async def submit_key(key):
        index = select_key_shard("ada", key, generator.randint(1, len(shards)))
        while True:
            await shards[index].yield_turns()
            try:
                return run_ids[key].add(await shards[index].submit_key(key))
            except KeyMovedError as error:
                index = error.shard_index
                await asyncio.sleep(0)

    def acknowledge_report():
        source, target = generator.choices(shards, k=2)
        reply = Acknowledgement(len(shards), source.transfers.has_fence(target.index))
        target.transfers.handle_acknowledgement(source.index, reply)

    async def run_steps():
        submissions = []
        for step in range(200 * SHARD_COUNT):
            if not step % 200:
                shards.append(Shard(len(shards), shards, generator))
            if generator.random() < 0.01:
                generator.choice(shards).replace_leader()
            acknowledge_report()
            key = f"key-{generator.randint(max(step // 4 - 40, 0), step // 4)}"
            submissions.append(asyncio.create_task(submit_key(key)))
            await asyncio.sleep(0)
        while not all(shard.state.keys.has_received_all(shard.index) for shard in shards):
            acknowledge_report()
            await asyncio.sleep(0)
        await asyncio.gather(*submissions, *map(submit_key, list(run_ids)))
        await asyncio.gather(*[submit_key(f"last-{index}") for index in range(40)])

    asyncio.run(run_steps())
    assert {len(ids) for ids in run_ids.values()} == {1}
    assert {*map(get_shard_index, itertools.chain(*run_ids.values()))} == {*range(SHARD_COUNT)}


def test_keys_spread_evenly_and_their_owners_are_fixed():
    counts = Counter(select_key_shard("ada", f"day-{index}", 12) for index in range(12_000))
    assert len(counts) == 12 and max(counts.values()) < 1.2 * min(counts.values())
    # Stored keys depend on this sequence.
    assert list_key_owners("ada", "daily-2027-01-08") == (0, 2, 4, 7, 15, 32, 236)
