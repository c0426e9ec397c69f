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
        membership = log.get_committed_membership()
        newest_ids = [member.member_id for member in membership.list_newest_members()]
        notice = RetirementNotice(identity, membership.version, newest_ids)
        await asyncio.gather(
            asyncio.sleep(RETIREMENT_NOTICE_INTERVAL_S),
            *(_send_notice(item, credentials, notice) for item in membership.retired_addresses),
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
