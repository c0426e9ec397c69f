import importlib
import lzma
import pkgutil

import pytest
from msgspec import msgpack

import caravel.store
from caravel.protocol import limits
from caravel.store.blobs.ledger import BlobLedger
from caravel.store.commands import decode_batch, encode_batch
from caravel.store.state import ShardSnapshot, ShardState
from tests.fixtures.simulated_logs import LOG_DIRECTORY, compute_state_checksum, record_log
from tests.simulation.store import FakeHistory


def replay_log(entries, is_leader=False):
    """Yield the state after each entry, and its expected checksum."""
    check_results = iter([check_result for entry in entries for check_result in entry[2]])
    ledger = BlobLedger(3)
    ledger.are_receipts_current = lambda *_: next(check_results)
    state = ShardState(FakeHistory(), ledger)
    for log_index, payload, _, checksum in entries:
        state.apply_batch(log_index, decode_batch(payload), is_leader)
        yield state, checksum


@pytest.fixture(scope="module", params=["0.2.1", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
def release_logs(request):
    path = LOG_DIRECTORY / f"logs-{request.param}.msgpack.xz"
    return msgpack.decode(lzma.decompress(path.read_bytes()))


@pytest.mark.parametrize("restores_snapshots", [False, True])
def test_logs_of_a_release_replay_to_the_states_that_it_confirmed(release_logs, restores_snapshots):
    for entries in release_logs:
        for state, expected_checksum in replay_log(entries):
            assert compute_state_checksum(state) == expected_checksum
            if restores_snapshots:
                data = msgpack.encode(state.create_snapshot())
                state.restore_snapshot(msgpack.decode(data, type=ShardSnapshot))


def test_converted_entry_keeps_its_rules_in_the_current_format(release_logs):
    for _, payload, _, _ in release_logs[0]:
        batch = decode_batch(payload)
        assert decode_batch(encode_batch(batch)) == batch


@pytest.mark.parametrize("factor", [0, 3])
def test_retuned_constants_change_no_replicated_state(release_logs, monkeypatch, factor):
    logs = [*release_logs[::4], *map(record_log, range(8))]

    def encode_states(is_leader):
        return [
            msgpack.encode((state.create_snapshot(), state.history.archives))
            for entries in logs
            for state, _ in replay_log(entries, is_leader)
        ]

    expected_states = encode_states(is_leader=False)
    packages = pkgutil.walk_packages(caravel.store.__path__, "caravel.store.")
    for module in [
        limits,
        *(importlib.import_module(item.name) for item in packages),
    ]:
        for name, value in vars(module).items():
            is_format = name.startswith("_") or "FORMAT" in name
            if name.isupper() and type(value) in (int, float) and not is_format:
                monkeypatch.setattr(module, name, value * factor + 1)
    assert encode_states(is_leader=True) == expected_states
