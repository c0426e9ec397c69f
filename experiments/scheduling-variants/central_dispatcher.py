"""A central dispatcher: one deadline queue, and a credit for each free slot of each worker.

It is neither replicated nor tolerant of failures, so its cost is a lower bound.
"""

import asyncio
import heapq
import itertools

import uvloop

from caravel.protocol.structs import Message
from caravel.protocol.worker_messages import Delegate
from caravel.transport.connection import Connection
from caravel.transport.credentials import create_node_credentials


class Credit(Message):
    slot_count: int


class Offer(Message):
    """Ready tasks. The dispatcher sends them on to the worker that it chooses."""

    origin_id: str
    delegation: Delegate


def create_connection(transport):
    return Connection(transport, create_node_credentials().principal, Credit | Offer)


class CentralDispatcher(asyncio.Protocol):
    def __init__(self):
        self._queue = []
        self._sequence = itertools.count()
        self._credits = {}  # Only workers with a free slot.
        self._is_dispatch_pending = False

    def connection_made(self, transport):
        connection = create_connection(transport)
        connection.on_message = lambda message: self._handle_message(connection, message)

    def _handle_message(self, connection, message):
        if type(message) is Credit:
            self._credits[connection] = self._credits.get(connection, 0) + message.slot_count
        else:
            for ticket in message.delegation.tickets:
                heapq.heappush(self._queue, (ticket, next(self._sequence), connection, message))
        if not self._is_dispatch_pending:
            self._is_dispatch_pending = True
            asyncio.get_running_loop().call_soon(self._dispatch_tasks)

    def _dispatch_tasks(self):
        self._is_dispatch_pending = False
        credits, grants = self._credits, {}
        while self._queue and credits:
            ticket, _, origin, offer = heapq.heappop(self._queue)
            target = origin if origin in credits else next(iter(credits))
            credits[target] -= 1
            if not credits[target]:
                del credits[target]
            if (target, id(offer)) not in grants:
                attachments = [] if target is origin else offer.delegation.attachments
                delegation = Delegate(offer.delegation.run_id, [], attachments=attachments)
                grants[target, id(offer)] = offer, Offer(offer.origin_id, delegation)
            grants[target, id(offer)][1].delegation.tickets.append(ticket)
        for (target, _), (_, grant) in grants.items():
            target.send(grant)


def run_dispatcher(server_socket):
    async def serve_workers():
        dispatcher = CentralDispatcher()
        loop = asyncio.get_running_loop()
        server = await loop.create_server(lambda: dispatcher, sock=server_socket, backlog=4096)
        await server.serve_forever()

    uvloop.run(serve_workers())
