"""Members that an operator has declared lost while the shard had no leader to log it."""

from contextlib import suppress

from caravel.protocol.errors import ConfigurationError
from caravel.protocol.membership import MemberChange, Membership, Role, get_replica_index
from caravel.raft.log import RaftLog
from caravel.raft.membership import apply_change


class LossDeclarations:
    """They count in this replica's campaigns, and it logs them if it wins. They are not durable."""

    def __init__(self, log: RaftLog) -> None:
        self._log = log
        self._changes: dict[int, MemberChange] = {}  # By replica index.

    def add_change(self, change: MemberChange) -> None:
        self._changes[get_replica_index(change.member_id)] = change

    def clear(self) -> None:
        self._changes.clear()

    def handle_contact(self, sender_id: int) -> bool:
        """Return whether a declaration is withdrawn.

        The newest voter of a replica index can end the stall without counting as damaged.
        """
        if self._changes:
            voters = {voter.replica_index: voter for voter in self._log.membership.list_voters()}
            if any(voter.member_id == sender_id for voter in voters.values()):
                return self._changes.pop(get_replica_index(sender_id), None) is not None
        return False

    def build_membership(self) -> Membership:
        """Return the latest membership of the log, after the declared changes."""
        membership = self._log.membership
        for change in self._changes.values():
            with suppress(ConfigurationError):  # It exceeds the tolerated losses.
                membership = apply_change(membership, change, min_limited_role=Role.LOST)
        return membership
