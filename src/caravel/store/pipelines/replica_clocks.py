"""The time by which a leader fires schedules. One wrong clock among three does not change it."""

import asyncio
import contextlib
import time

from caravel.protocol.errors import CaravelError
from caravel.protocol.membership import Member
from caravel.raft.node import RaftNode
from caravel.store.pipelines.schedule_queue import compute_majority_time
from caravel.store_client.probe import probe_replica
from caravel.transport.connection import CONNECT_ERRORS

SAMPLE_INTERVAL_S = 1.0
SAMPLE_WAIT_S = 0.25


class ReplicaClocks:
    """Asks the other voters for their times, but only while its own time is being read."""

    def __init__(self, shard_index: int, raft: RaftNode) -> None:
        self._shard_index = shard_index
        self._raft = raft
        # By replica index: its Unix time minus this process's monotonic time. The reply's delay
        # makes that a lower bound, so no schedule fires early. It is kept while a replica is down.
        self._offsets_s: dict[int, float] = {}
        self._requests: dict[int, asyncio.Task[None]] = {}  # In flight, by member ID.
        self._next_sample_time = 0.0

    def get_time(self, client_time: float | None = None) -> float | None:
        """Return None until the clocks of a majority are known."""
        now, voters = time.monotonic(), self._raft.latest_membership.list_voters()
        own_id = self._raft.member_id
        if now >= self._next_sample_time:
            self._next_sample_time = now + SAMPLE_INTERVAL_S
            for voter in voters:
                if voter.member_id != own_id and voter.member_id not in self._requests:
                    self._requests[voter.member_id] = asyncio.create_task(self._sample_clock(voter))
        times = {index: now + offset_s for index, offset_s in self._offsets_s.items()}
        times |= {x.replica_index: time.time() for x in voters if x.member_id == own_id}
        indices = {voter.replica_index for voter in voters}
        known_times = map(times.__getitem__, indices & times.keys())
        return compute_majority_time(known_times, len(indices), client_time)

    async def read_time(self, client_time: float) -> float:
        """Like `get_time`, but wait for the replies: the last samples may be days old."""
        while True:
            self.get_time()
            if self._requests:
                await asyncio.wait(self._requests.values(), timeout=SAMPLE_WAIT_S)
            if (now := self.get_time(client_time)) is not None:
                return now
            await asyncio.sleep(SAMPLE_WAIT_S)

    def close(self) -> None:
        for request in self._requests.values():
            request.cancel()

    async def _sample_clock(self, member: Member) -> None:
        try:
            with contextlib.suppress(CaravelError, *CONNECT_ERRORS):
                credentials = self._raft.credentials
                status = await probe_replica(member.address, credentials, checks_health=False)
                if status.shard_index == self._shard_index:
                    self._offsets_s[member.replica_index] = status.current_time - time.monotonic()
        finally:
            del self._requests[member.member_id]
