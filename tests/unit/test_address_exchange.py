"""Which reports of other shards' leaders change the shard map."""

from types import SimpleNamespace

import pytest

from caravel.protocol.client_messages import SetShardAddresses
from caravel.protocol.leader_messages import AddressReport
from caravel.protocol.shard_map import ShardMap
from caravel.store.leader import address_exchange
from caravel.store.leader.address_exchange import CONFIRMATION_LIFETIME_S, AddressExchange


@pytest.fixture
def deliver_reports(monkeypatch):
    def deliver_reports(versions, *reports):
        """Return the entries that shard 0 logs, once it has led for a confirmation's lifetime."""
        clock = SimpleNamespace(monotonic=lambda: 0.0)
        monkeypatch.setattr(address_exchange, "time", clock)
        shard_map, entries = ShardMap([["own:1"], ["known:1"]], versions), []
        exchange = AddressExchange(0, lambda: shard_map, print, entries.append)
        clock.monotonic = lambda: CONFIRMATION_LIFETIME_S
        for report in reports:
            exchange.handle_report(report)
        return entries

    return deliver_reports


@pytest.mark.parametrize(
    ("versions", "reported_version", "logged_version"),
    [
        pytest.param([(1, 2), (0, 4)], (1, 5), (1, 5), id="moved cluster"),
        pytest.param([(1, 2), (1, 0)], (0, 4), (1, 4), id="outdated cluster file"),
        pytest.param([(0, 2), (0, 4)], (0, 7), (0, 7), id="missed replacement"),
        pytest.param([(0, 2), (0, 4)], (1, 5), None, id="restored copy"),
        pytest.param([(0, 2), (0, 4)], (0, 1), None, id="retired machines"),
        pytest.param([(1, 2), (1, 5)], (0, 4), None, id="directories from before a move"),
    ],
)
def test_only_a_newer_entry_is_logged(deliver_reports, versions, reported_version, logged_version):
    entries = deliver_reports(versions, AddressReport(1, ["other:1"], reported_version))
    assert entries == (
        [SetShardAddresses(1, ["other:1"], logged_version)] if logged_version else []
    )


def test_entry_stays_while_its_leader_confirms_it(deliver_reports):
    reports = AddressReport(1, ["known:1"], (0, 4)), AddressReport(1, ["other:1"], (0, 9))
    assert deliver_reports([(0, 2), (0, 4)], *reports) == []


def test_confirming_report_logs_its_higher_version(deliver_reports):
    entries = deliver_reports([(1, 2), (1, 0)], AddressReport(1, ["known:1"], (1, 5)))
    assert entries == [SetShardAddresses(1, ["known:1"], (1, 5))]


def test_moved_shard_replaces_an_entry_that_its_old_machines_confirm(deliver_reports):
    reports = AddressReport(1, ["known:1"], (0, 4)), AddressReport(1, ["other:1"], (1, 5))
    entries = deliver_reports([(1, 2), (1, 4)], *reports)
    assert entries == [SetShardAddresses(1, ["other:1"], (1, 5))]


def test_report_adds_no_shard(deliver_reports):
    assert deliver_reports([(0, 2), (0, 4)], AddressReport(2, ["other:1"], (0, 1))) == []
