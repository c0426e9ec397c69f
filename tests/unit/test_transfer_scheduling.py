"""The pure parts of transfers: the relay tree, the link's rate and the two windows."""

from collections import Counter
from unittest.mock import Mock

import pytest
from hypothesis import given, strategies

from caravel.protocol.limits import MIB
from caravel.protocol.transfer_limits import MIN_WINDOW_SIZE
from caravel.transport.flow_control.grant_window import GrantWindow
from caravel.transport.flow_control.link_meter import LinkMeter
from caravel.worker.data.object_fetch import Transfer
from caravel.worker.data.relay_tree import RelayTree
from caravel.worker.data.send_window import SendWindow

worker_ids = strategies.sampled_from("abcdefghij")


def measure_depth(parents, reader):
    path = [reader]
    while (reader := parents[reader]) is not None:
        assert reader not in path
        path.append(reader)
    return len(path)


def test_relay_tree_is_binary_and_balanced():
    tree = RelayTree(arity=2)
    parents = {reader: tree.select_relay(reader, []) for reader in map(str, range(1000))}
    assert max(Counter(parents.values()).values()) == 2
    assert max(measure_depth(parents, reader) for reader in parents) == 9


@given(strategies.lists(strategies.tuples(worker_ids, strategies.lists(worker_ids, max_size=4))))
def test_relay_tree_has_no_cycle_and_avoids_failed_relays(requests):
    tree, parents = RelayTree(arity=2), {}
    for reader, failed_relays in requests:
        parents[reader] = tree.select_relay(reader, failed_relays)
        assert parents[reader] not in failed_relays
        assert all(measure_depth(parents, item) for item in parents)
        assert all(tree.get_depth(item) > tree.get_depth(parents[item]) for item in parents)


@pytest.mark.parametrize("rate", [2e7, 1.2e9])
def test_link_rate_ignores_idle_time_slow_sources_and_bursts(rate):
    meter, now = LinkMeter(), 0.0
    for share in [1, 0.2, 0.5, 1, 0.1, 0.5, 1, 0.3, 0.5, 10] * 5:
        meter.record_state(now := now + 10, is_busy=True)
        meter.delivered_size += 5 * MIB
        meter.record_state(now := now + 5 * MIB / (share * rate), is_busy=False)
    assert meter.rate == pytest.approx(rate)


def test_fetch_window_admits_more_sources_only_while_the_link_idles():
    meter = LinkMeter()
    window = GrantWindow(meter)
    fetches = [Transfer(None, index // 2, 0, index, index, MIB, MIB) for index in range(40)]
    for fetch in reversed(fetches):
        window.add_flow(fetch)
    for step in range(1, 6):
        assert window.select_flows(now=step) == fetches[::2][:step]
    for step in range(6, 12):
        meter.delivered_size += meter.rate
        selected = window.select_flows(now=step)
    assert selected == fetches[:1]


def test_send_window_holds_back_only_less_urgent_frames_and_not_for_a_stalled_reader():
    window, stalled_queue = SendWindow(LinkMeter()), Mock(get_queued_size=lambda: MIN_WINDOW_SIZE)
    window.add_frame(stalled_queue, due_at=5, size=MIN_WINDOW_SIZE)
    assert not window.admit_frame(Mock(), due_at=6, now=0)
    assert window.admit_frame(stalled_queue, due_at=6, now=0)
    assert window.admit_frame(Mock(), due_at=4, now=0)
    assert window.admit_frame(Mock(), due_at=6, now=0.1)
