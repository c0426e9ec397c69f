"""When a link moves to a standby connection, and how it reaches a slow leader."""

import contextlib

import pytest
import uvloop

from caravel.protocol.client_messages import MembershipVersion, Redirect
from caravel.store_client import leader_link, standby
from caravel.store_client.leader_link import LeaderLink
from caravel.transport.connection import open_connection
from caravel.transport.credentials import create_node_credentials
from caravel.transport.listener import Listener
from tests.support import wait_until_async


class EchoReplica:
    def __init__(self, name, credentials):
        self.name = name
        self.connections, self.standbys = [], []
        self.listener = Listener(credentials)
        self.listener.add_channel("echo", str, self.serve_connection)
        self.listener.add_channel(standby.get_standby_channel("echo"), str, self.standbys.append)

    def serve_connection(self, connection):
        self.connections.append(connection)
        connection.on_message = lambda text: connection.send(f"{self.name}:{text}")

    def promote_standby(self):
        self.standbys[-1].send(Redirect(self.listener.address))
        self.serve_connection(self.standbys[-1])


@pytest.fixture(autouse=True)
def connect_standbys_early(monkeypatch):
    monkeypatch.setattr(standby, "MIN_CONNECT_DELAY_S", 0.01)
    monkeypatch.setattr(standby, "MAX_CONNECT_DELAY_S", 0.01)


@contextlib.asynccontextmanager
async def connect_link():
    credentials, replies = create_node_credentials(), []
    replicas = [EchoReplica(name, credentials) for name in ("old", "new")]
    for replica in replicas:
        await replica.listener.start("127.0.0.1:0")
    addresses = [replica.listener.address for replica in replicas]
    link = LeaderLink(
        addresses,
        credentials,
        "echo",
        str | Redirect | MembershipVersion,
        lambda: link.send("hello"),
        replies.append,
    )
    link.start()
    try:
        await wait_until_async(lambda: replicas[1].standbys)
        yield link, *replicas, replies
    finally:
        link.close()
        for replica in replicas:
            replica.listener.close()
            for connection in replica.connections + replica.standbys:
                connection.close()


@pytest.mark.parametrize("is_silent", [False, True])
def test_lost_leader_is_replaced_without_a_handshake(is_silent):
    async def run_scenario():
        async with connect_link() as (link, old_leader, new_leader, replies):
            old_leader.listener.close()
            if is_silent:
                old_leader.connections[0].pause_reading()
            else:
                old_leader.connections[0].close()
            link.send("lost")
            new_leader.promote_standby()
            await wait_until_async(lambda: len(replies) == 2)
            assert replies == ["old:hello", "new:hello"]
            assert new_leader.connections == new_leader.standbys

    uvloop.run(run_scenario())


@pytest.mark.parametrize("has_earlier_request", [False, True])
def test_idle_link_leaves_a_silent_leader_after_a_promotion(has_earlier_request):
    async def run_scenario():
        async with connect_link() as (link, old_leader, new_leader, replies):
            link.request_reply = lambda: has_earlier_request or link.send("probe")
            old_leader.connections[0].pause_reading()
            new_leader.promote_standby()
            await wait_until_async(lambda: len(replies) == 2)
            assert replies == ["old:hello", "new:hello"]

    uvloop.run(run_scenario())


def test_promotion_by_a_deposed_leader_does_not_close_the_answering_connection():
    async def run_scenario():
        async with connect_link() as (link, leader, deposed_leader, replies):
            deposed_leader.promote_standby()
            deposed_leader.standbys[0].send(Redirect(leader.listener.address))
            await wait_until_async(lambda: len(deposed_leader.standbys) == 2)
            link.send("ping")
            await wait_until_async(lambda: len(replies) == 2)
            assert replies == ["old:hello", "old:ping"]
            assert len(leader.connections) == 1

    uvloop.run(run_scenario())


def test_leader_with_an_older_membership_than_an_earlier_leader_is_refused():
    async def run_scenario():
        async with connect_link() as (_, leader, retired_leader, replies):

            def answer_as_retired_leader(connection):
                retired_leader.connections.append(connection)
                connection.send(MembershipVersion(4))
                connection.send("saved")

            retired_leader.listener.add_channel("echo", str, answer_as_retired_leader)
            leader.connections[0].send(MembershipVersion(5))
            leader.connections[0].send(Redirect(retired_leader.listener.address))
            await wait_until_async(lambda: len(replies) >= 2)
            assert retired_leader.connections
            assert replies == ["old:hello", "old:hello"]

    uvloop.run(run_scenario())


def test_connect_timeout_grows_across_redirects_to_a_slow_leader(monkeypatch):
    async def run_scenario():
        async with connect_link() as (_, follower, leader, replies):

            async def open_slow_connection(address, *arguments, timeout_s):
                if address == leader.listener.address and timeout_s < 1.1:
                    raise TimeoutError
                return await open_connection(address, *arguments, timeout_s=timeout_s)

            def redirect_connection(connection):
                connection.send(Redirect(leader.listener.address))

            monkeypatch.setattr(leader_link, "open_connection", open_slow_connection)
            follower.listener.add_channel("echo", str, redirect_connection)
            redirect_connection(follower.connections[0])
            await wait_until_async(lambda: len(replies) == 2)
            assert replies == ["old:hello", "new:hello"]

    uvloop.run(run_scenario())
