"""Tells retired machines that their membership has ended (journal/retired-members.md)."""

import asyncio
from contextlib import suppress

from caravel.raft.election import RETIREMENT_NOTICE_INTERVAL_S
from caravel.raft.log import RaftLog
from caravel.raft.wire import CHANNEL, RetirementNotice, WireMessage
from caravel.transport.connection import CONNECT_ERRORS, open_connection
from caravel.transport.credentials import Credentials


async def send_retirement_notices(identity: str, credentials: Credentials, log: RaftLog) -> None:
    """Run until cancelled. No acknowledgement is final, since a recipient can lose its disk."""
    while True:
        versions = log.get_committed_membership().get_retirement_versions()
        await asyncio.gather(
            asyncio.sleep(RETIREMENT_NOTICE_INTERVAL_S),
            *(
                _send_notice(address, credentials, RetirementNotice(identity, version))
                for address, version in versions.items()
            ),
        )


async def _send_notice(address: str, credentials: Credentials, notice: RetirementNotice) -> None:
    with suppress(*CONNECT_ERRORS):
        connection = await open_connection(
            address,
            credentials,
            CHANNEL,
            WireMessage,
            lambda message: None,
            lambda: None,
            RETIREMENT_NOTICE_INTERVAL_S,
        )
        connection.send(notice)
        connection.close()
