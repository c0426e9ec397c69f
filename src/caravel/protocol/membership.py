"""The members of a shard, as its log records them."""

import enum

from caravel.protocol.shard_map import ShardVersion
from caravel.protocol.structs import FrozenRecord

# A member ID is `generation * MEMBER_ID_STRIDE + replica_index`. A replacement takes the next
# generation of its replica index, so no ID is used twice and no list of removed IDs is needed.
MEMBER_ID_STRIDE = 8


def get_replica_index(member_id: int) -> int:
    return member_id % MEMBER_ID_STRIDE


class Role(enum.IntEnum):
    LEARNER = 0  # Receives the log and the blobs, and is in no majority.
    VOTER = 1
    LEAVING = 2  # A source of blobs until its successor has caught up. It completes no majority.
    LOST = 3  # Leaving, and declared lost: it counts as damaged, and its replies do not count.


class Member(FrozenRecord, frozen=True):
    member_id: int
    address: str
    role: Role

    @property
    def replica_index(self) -> int:
        return get_replica_index(self.member_id)


class Membership(FrozenRecord, frozen=True):
    """`members` are in the order of their IDs. Each logged change increments `version`."""

    members: tuple[Member, ...]
    version: int = 0  # 0 for the founding members, until the first leader logs them.
    address_version: int = 0  # Of the last cluster file that overrode the addresses.
    retired_addresses: tuple[str, ...] = ()  # Of the most recently removed voters, oldest first.
    retirement_versions: tuple[int, ...] = ()  # By retired address. Empty in logs of 0.4.0.
    # For each `force-verify`: the last index of the forced leader's log, and its new term.
    forced_positions: tuple[tuple[int, int], ...] = ()

    def get_retirement_versions(self) -> dict[str, int]:
        """Return the version that retired each address, or `version` if it is not recorded."""
        versions = self.retirement_versions or [self.version] * len(self.retired_addresses)
        return dict(zip(self.retired_addresses, versions, strict=True))

    @property
    def shard_version(self) -> ShardVersion:
        return self.address_version, self.version

    def find_member(self, member_id: int) -> Member | None:
        return next((member for member in self.members if member.member_id == member_id), None)

    def list_members(self, replica_index: int) -> list[Member]:
        """Return the members of `replica_index`, oldest first."""
        return [member for member in self.members if member.replica_index == replica_index]

    def list_voters(self) -> list[Member]:
        return [member for member in self.members if member.role is not Role.LEARNER]

    def list_newest_members(self) -> list[Member]:
        """Return the newest member of each replica index, in the order of the indices."""
        members = {member.replica_index: member for member in self.members}
        return [members[replica_index] for replica_index in range(len(members))]

    def list_addresses(self) -> list[str]:
        """Return the shard's entry in a current cluster file."""
        return [member.address for member in self.list_newest_members()]

    def count_replicas(self) -> int:
        """Count the replica indices that have a voter."""
        return len({member.replica_index for member in self.list_voters()})


class MemberChange(FrozenRecord, frozen=True):
    """A request to add a learner, which replaces the earlier members of its replica index.

    A repeated or delayed request names an ID that is already assigned, and adds no member.
    """

    member_id: int
    address: str
    is_predecessor_lost: bool = False
    # The highest in any cluster file. No file up to it may override the address of the new member.
    address_version: int = 0

    def is_applied_in(self, membership: Membership) -> bool:
        members = membership.list_members(get_replica_index(self.member_id))
        return any(member.member_id >= self.member_id for member in members) and not (
            self.is_predecessor_lost
            and any(item.member_id < self.member_id and item.role < Role.LOST for item in members)
        )
