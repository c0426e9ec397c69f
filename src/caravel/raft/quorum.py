"""Quorum arithmetic, shared by votes, commits and reads."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from caravel.protocol.membership import Membership, Role, get_replica_index
from caravel.raft.messages import Trust


@dataclass(slots=True)
class Voter:
    """A member as it described itself in a reply."""

    member_id: int
    nonce: int
    trust: Trust

    def counts_as_verified(self, latest_nonces: Mapping[int, int]) -> bool:
        if self.trust is Trust.VERIFIED:
            return latest_nonces.get(self.member_id) == self.nonce
        return self.trust is Trust.FORCED


def get_majority(voter_count: int) -> int:
    return voter_count // 2 + 1


def get_tolerated_loss_count(voter_count: int) -> int:
    return voter_count - get_majority(voter_count)


def _list_indices(member_ids: Iterable[int]) -> list[int]:
    return sorted(set(map(get_replica_index, member_ids)))


class Quorum:
    """A majority of the voters made of verified ones, or else every voter that is not lost."""

    def __init__(self, membership: Membership) -> None:
        voters = membership.list_voters()
        self.voter_ids = {voter.member_id for voter in voters if voter.role is not Role.LOST}
        self._majority = get_majority(len(voters))
        self._lost_ids = [voter.member_id for voter in voters if voter.role is Role.LOST]
        self._tolerated_loss_count = get_tolerated_loss_count(membership.count_replicas())

    def compute_value(
        self,
        acknowledgements: Collection[tuple[Voter, int]],
        latest_nonces: Mapping[int, int],
        allow_unanimous: bool = True,
    ) -> int:
        """Return the highest value that a quorum has reached, or 0."""
        counted = [item for item in acknowledgements if item[0].member_id in self.voter_ids]
        values = [value for voter, value in counted if voter.counts_as_verified(latest_nonces)]
        if len(values) >= self._majority:
            values.sort()
            return values[-self._majority]
        if (
            allow_unanimous
            and len(counted) == len(self.voter_ids)
            and not self._has_excess_damage(voter for voter, _ in counted)
        ):
            return min(value for _, value in counted)
        return 0

    def _has_excess_damage(self, voters: Iterable[Voter]) -> bool:
        # A member and its successor count once: the other voters include one of every majority.
        damaged_ids = [voter.member_id for voter in voters if voter.trust is Trust.DAMAGED]
        return len(_list_indices(damaged_ids + self._lost_ids)) > self._tolerated_loss_count

    def describe_absence(self, reachable: Iterable[Voter]) -> str:
        """Tell an operator why the `reachable` members have no leader, and what to do about it."""
        voters = [voter for voter in reachable if voter.member_id in self.voter_ids]
        unreachable = _list_indices(self.voter_ids - {voter.member_id for voter in voters})
        unverified_ids = [voter.member_id for voter in voters if voter.trust < Trust.VERIFIED]
        unverified = _list_indices(unverified_ids)
        if (missing_count := len(unreachable) - self._tolerated_loss_count) > 0:
            return f"replicas {unreachable} are unreachable; start {missing_count} of them"
        if self._has_excess_damage(voters):
            return (
                f"a majority is empty, outdated, corrupt or lost "
                f"(unverified replicas: {unverified}); "
                "restore their directories, or accept the risk of losing confirmed data: stop the "
                "unverified replica with the newest data and run "
                "`caravel shard force-verify --shard S --replica R --accept-data-loss`"
            )
        if unreachable and len(voters) - len(unverified_ids) < self._majority:
            return (
                f"replicas {unverified} are unverified and replicas {unreachable} are unreachable; "
                "start every replica, or run `caravel shard replace` for one that is lost; "
                "the last resort is `caravel shard force-verify`"
            )
        return "an election is in progress"
