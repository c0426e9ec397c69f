"""Whether a replica holds everything that its shard has confirmed."""

import asyncio
import os
from pathlib import Path

from caravel.protocol.errors import NotLeaderError
from caravel.raft.snapshots import MANIFEST_NAME
from caravel.store.replica import Replica
from caravel.store.snapshot_files import STATE_FILE_NAME
from caravel.store_client.probe import probe_replica
from caravel.system.file_system import find_unlinked_file
from caravel.transport.connection import CONNECT_ERRORS
from caravel.transport.credentials import Credentials

# Under load a follower is always slightly behind, so a check lets it catch up for this long.
CHECK_TIMEOUT_S = 1.0
_POLL_INTERVAL_S = 0.005


async def find_health_problem(replica: Replica, credentials: Credentials) -> str | None:
    """Return None once `replica` has every entry and blob that was committed before this call."""
    raft = replica.raft
    if (problem := _describe_raft_problem(replica)) is not None:
        return problem
    leader_applied_index: int | None = None
    are_files_checked = False
    try:
        async with asyncio.timeout(CHECK_TIMEOUT_S):
            leader_applied_index = await _fetch_leader_applied_index(replica, credentials)
            while min(raft.applied_index, raft.durable_index) < leader_applied_index:
                await asyncio.sleep(_POLL_INTERVAL_S)
            if (problem := await replica.file_checker.find_problem()) is not None:
                return problem
            are_files_checked = True
            await replica.blobs.wait_until_complete(includes_audit=True)
    except (NotLeaderError, *CONNECT_ERRORS):
        if leader_applied_index is None:
            return "the replica has no contact with a leader that has a quorum"
        if raft.applied_index < leader_applied_index:
            problem = f"applied_index={raft.applied_index} is behind {leader_applied_index=}"
            return f"{problem}; {raft.snapshot_problem}" if raft.snapshot_problem else problem
        if raft.durable_index < leader_applied_index:
            return (
                f"the disk has synced the log only up to index={raft.durable_index}, and "
                f"{leader_applied_index=}; check the disk"
            )
        if not are_files_checked:
            return "the replica is reading its log and its snapshot back; check the disk"
        return replica.blobs.status.problem or "the replica is checking its blobs"
    # While it caught up, the replica may have found that it was replaced or superseded.
    return _describe_raft_problem(replica)


def _describe_raft_problem(replica: Replica) -> str | None:
    raft = replica.raft
    if (path := _find_lost_file(replica)) is not None:
        return f"file={path} was deleted or replaced; restart this replica before any other"
    problem = raft.describe_stall() or raft.describe_pending_change()
    if problem is None and not raft.is_verified:
        problem = raft.snapshot_problem or replica.blobs.status.problem
        return problem or "the replica has not caught up yet"
    history = replica.state.history
    return problem or history.write_problem or history.index_problem


def _find_lost_file(replica: Replica) -> Path | None:
    """A running replica does not notice the loss of a file that its next start needs."""
    if (directory := replica.raft.snapshot_directory) is not None:
        for path in (directory / STATE_FILE_NAME, directory / MANIFEST_NAME):
            if not os.path.exists(path):
                return path
    return find_unlinked_file(replica.raft.open_files | replica.state.history.open_files)


async def _fetch_leader_applied_index(replica: Replica, credentials: Credentials) -> int:
    raft = replica.raft
    # A replica that was paused or partitioned does not know how far the log has advanced.
    if raft.is_leader or (address := raft.leader_address) is None:
        await raft.confirm_read()
        return raft.applied_index
    status = await probe_replica(address, credentials, checks_health=False)
    if not status.is_leader or status.shard_index != replica.shard_index:
        raise NotLeaderError(f"{address=} does not lead shard={replica.shard_index}")
    return status.applied_index
