"""Link probes between data planes, on real sockets."""

import asyncio
from unittest.mock import Mock

import psutil
import pytest

from caravel.protocol.limits import MIB
from caravel.protocol.speeds import LINK_DIRECTIONS, ProbeLink
from caravel.transport import bulk_endpoint
from caravel.worker.speeds import link_probes
from caravel.worker.speeds.link_probes import LinkProbes
from tests.data_support import run_in_event_loop, start_nodes
from tests.support import wait_until_async


@pytest.fixture(autouse=True)
def allow_slow_machine(monkeypatch):
    monkeypatch.setattr(link_probes, "CONNECT_TIMEOUT_S", 60)
    monkeypatch.setattr(link_probes, "MAX_STREAM_AGE_S", 60)
    monkeypatch.setattr(link_probes, "_read_interface_sizes", lambda direction: {})


async def measure_rates(nodes, direction, sufficient_rate=1):
    """Return the results of one probe by the first of `nodes`."""
    prober, *_ = [LinkProbes(node.plane.endpoint) for node in nodes]
    rates, earlier_tasks = [], asyncio.all_tasks()
    peer_ids = [node.worker_id for node in nodes[1:]]
    prober.probe_link(ProbeLink(direction, peer_ids, sufficient_rate), rates.append)
    [task] = asyncio.all_tasks() - earlier_tasks
    await task
    return rates


@pytest.mark.parametrize("uses_tls", [False, True])
@pytest.mark.parametrize("direction", LINK_DIRECTIONS)
@run_in_event_loop
async def test_probe_gives_a_rate_and_leaves_no_socket(tmp_path, direction, uses_tls):
    async with start_nodes(tmp_path, 3, uses_tls) as nodes:
        descriptor_count = psutil.Process().num_fds()
        rates = []
        while len(rates) < 20 and max(rates, default=1) == 1:  # A starved process moves no bytes.
            rates += await measure_rates(nodes, direction) or [0]
        assert rates[-1] > 1
        await wait_until_async(lambda: psutil.Process().num_fds() <= descriptor_count)
        assert not any(node.counters.sent_bytes for node in nodes)
        await nodes[0].fetch_and_verify([await nodes[1].add_output(0, 3 * MIB)])


@run_in_event_loop
async def test_rate_is_the_best_interval_of_all_traffic_on_the_interface(tmp_path, monkeypatch):
    sizes = iter([0, 0, 0, 10**15])  # A third interval would be needless.
    monkeypatch.setattr(link_probes, "_read_interface_sizes", lambda _: {"eth0": next(sizes)})
    async with start_nodes(tmp_path, 3) as nodes:
        [rate] = await measure_rates(nodes, "uplink", sufficient_rate=10**12)
        assert rate > 10**13


@run_in_event_loop
async def test_one_peer_gives_no_rate(tmp_path, monkeypatch):
    monkeypatch.setattr(link_probes, "CONNECT_TIMEOUT_S", 0.3)
    async with start_nodes(tmp_path, 3) as nodes:
        nodes[2].close()
        assert await measure_rates(nodes, "downlink") == []


@pytest.mark.parametrize("direction", LINK_DIRECTIONS)
@run_in_event_loop
async def test_peer_that_is_still_connecting_does_not_prevent_a_rate(
    tmp_path, monkeypatch, direction
):
    connectors = iter([lambda *_: Mock(), *[bulk_endpoint.BulkConnector] * 2])
    monkeypatch.setattr(bulk_endpoint, "BulkConnector", lambda *x: next(connectors)(*x))
    async with start_nodes(tmp_path, 4) as nodes:
        assert len(await measure_rates(nodes, direction)) == 1


@run_in_event_loop
async def test_unexpected_error_ends_only_the_probe(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(link_probes, "_read_interface_sizes", Mock(side_effect=ValueError("row")))
    async with start_nodes(tmp_path, 3) as nodes:
        descriptor_count = psutil.Process().num_fds()
        assert await measure_rates(nodes, "uplink") == []
        await wait_until_async(lambda: psutil.Process().num_fds() <= descriptor_count)
    assert "ValueError: row" in caplog.text
