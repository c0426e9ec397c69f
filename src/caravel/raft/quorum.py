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

    def accept_damage(self, accepted_nonces: Collection[int]) -> "Voter":
        """Return this voter as merely unverified if it is damaged and has an accepted nonce."""
        if self.trust is Trust.DAMAGED and self.nonce in accepted_nonces:
            return Voter(self.member_id, self.nonce, Trust.UNVERIFIED)
        return self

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
    """A majority of the voters made of verified ones, or else every voter that is not lost.

    A leaving member is in no majority, so the others hold every commit without it. In the second
    form its successor can therefore answer instead: a successor proves that the role is committed.
    """

    def __init__(self, membership: Membership) -> None:
        voters, newest_members = membership.list_voters(), membership.list_newest_members()
        self._majority = get_majority(len(voters))
        self._tolerated_loss_count = get_tolerated_loss_count(membership.count_replicas())
        self._retained_ids = {voter.member_id for voter in voters if voter.role is Role.VOTER}
        self._voter_ids = {voter.member_id for voter in voters if voter.role is not Role.LOST}
        self._lost_ids = [voter.member_id for voter in voters if voter.role is Role.LOST]
        # A successor that became a voter held every commit and blob, which makes up for the loss.
        newest_voters = {voter.replica_index: voter for voter in voters}.values()
        self._uncovered_lost_ids = [
            voter.member_id for voter in newest_voters if voter.role is Role.LOST
        ]
        self._leaving_members = [voter for voter in voters if voter.role is Role.LEAVING]
        successor_ids = {
            newest_members[member.replica_index].member_id for member in self._leaving_members
        }
        self._unanimous_sets = [self._voter_ids]
        # If a majority retired without logging it, one empty disk would complete a second quorum.
        if len(_list_indices([*successor_ids, *self._lost_ids])) <= self._tolerated_loss_count:
            self._unanimous_sets.insert(0, self._retained_ids | successor_ids)

    def compute_value(
        self,
        acknowledgements: Collection[tuple[Voter, int]],
        latest_nonces: Mapping[int, int],
        stale_ids: Iterable[int] = (),
    ) -> int:
        """Return the highest value that a quorum has reached, or 0.

        The members with `stale_ids` count in a majority only.
        """
        values = [
            value
            for voter, value in acknowledgements
            if voter.member_id in self._retained_ids and voter.counts_as_verified(latest_nonces)
        ]
        if len(values) >= self._majority:
            values.sort()
            return values[-self._majority]
        member_values = {voter.member_id: value for voter, value in acknowledgements}
        member_values.update(dict.fromkeys(stale_ids, 0))
        voters = [voter for voter, _ in acknowledgements]
        unanimous_values = [
            min(member_values.get(member_id, 0) for member_id in member_ids)
            for member_ids in self._unanimous_sets
            if not self._has_excess_damage(voters, member_ids)
        ]
        return max(unanimous_values, default=0)

    def _has_excess_damage(self, voters: Iterable[Voter], member_ids: set[int]) -> bool:
        damaged_ids = {voter.member_id for voter in voters if voter.trust is Trust.DAMAGED}
        damaged_ids &= member_ids & self._voter_ids
        # A member and its successor count once: the other voters include one of every majority.
        indices = _list_indices([*damaged_ids, *self._uncovered_lost_ids])
        return len(indices) > self._tolerated_loss_count

    def describe_absence(self, reachable: Collection[Voter]) -> str:
        """Tell an operator why the `reachable` members have no leader, and what to do about it."""
        reachable_ids = {voter.member_id for voter in reachable}
        member_ids = min(self._unanimous_sets, key=lambda ids: len(ids - reachable_ids))
        voters = [voter for voter in reachable if voter.member_id in member_ids]
        unreachable = _list_indices(member_ids - reachable_ids)
        unverified_ids = [voter.member_id for voter in voters if voter.trust < Trust.VERIFIED]
        unverified = _list_indices(unverified_ids)
        if (missing_count := len(unreachable) - self._tolerated_loss_count) > 0:
            return f"replicas {unreachable} are unreachable; start {missing_count} of them"
        if self._has_excess_damage(voters, member_ids):
            return (
                f"a majority is empty, outdated, corrupt or lost "
                f"(unverified replicas: {unverified}); "
                "restore their directories, or accept the risk of losing confirmed data: stop the "
                "unverified replica with the newest data and run "
                "`caravel shard force-verify --shard S --replica R --accept-data-loss`"
            )
        for member in self._leaving_members:
            if member.member_id in member_ids - reachable_ids:
                return (
                    f"the replacement of replica={member.replica_index} is unfinished, so the "
                    f"shard needs its old machine at address={member.address} to give up replicas "
                    f"{_list_indices(self._lost_ids)}; start that machine, or start an empty "
                    "replica at each lost one's address"
                )
        if unreachable and len(voters) - len(unverified_ids) < self._majority:
            prefix = f"replicas {unverified} are unverified and " if unverified else ""
            return (
                f"{prefix}replicas {unreachable} are unreachable; "
                "start every replica, or run `caravel shard replace` for one that is lost; "
                "the last resort is `caravel shard force-verify`"
            )
        return "an election is in progress"
