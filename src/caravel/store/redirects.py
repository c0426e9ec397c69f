"""Sends the connections of a replica that does not lead to the leader."""

import asyncio

from caravel.protocol.client_messages import Redirect
from caravel.raft.node import RaftNode
from caravel.transport.connection import Connection

POLL_INTERVAL_S = 0.01
MAX_WAIT_S = 0.5


class Redirector:
    """During an election the redirect waits for the winner.

    An immediate reply would make every worker reconnect in a loop to the replicas that are
    trying to elect one.
    """

    def __init__(self, raft: RaftNode) -> None:
        self._raft = raft
        self._loop = asyncio.get_running_loop()
        self._deadlines: dict[Connection, float] = {}

    def redirect_connection(self, connection: Connection) -> None:
        connection.on_message = lambda message: None
        if not self._deadlines:
            self._loop.call_soon(self._send_redirects)
        self._deadlines.setdefault(connection, self._loop.time() + MAX_WAIT_S)

    def _send_redirects(self) -> None:
        address, now = self._raft.leader_address, self._loop.time()
        for connection, deadline in list(self._deadlines.items()):
            if address is not None or deadline <= now:
                del self._deadlines[connection]
                connection.send(Redirect(address))
                connection.close()
        if self._deadlines:
            self._loop.call_later(POLL_INTERVAL_S, self._send_redirects)
