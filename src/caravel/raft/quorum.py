"""Quorum arithmetic, shared by votes, commits and reads."""

from collections.abc import Collection, Mapping
from dataclasses import dataclass

from caravel.raft.messages import Trust


@dataclass(slots=True)
class Voter:
    """A replica as it described itself in a reply."""

    replica_index: int
    nonce: int
    trust: Trust

    def counts_as_verified(self, latest_nonces: Mapping[int, int]) -> bool:
        if self.trust is Trust.VERIFIED:
            return latest_nonces.get(self.replica_index) == self.nonce
        return self.trust is Trust.FORCED


def get_majority(replica_count: int) -> int:
    return replica_count // 2 + 1


def is_majority_damaged(voters: Collection[Voter], replica_count: int) -> bool:
    return sum(voter.trust is Trust.DAMAGED for voter in voters) >= get_majority(replica_count)


def compute_quorum_value(
    acknowledgements: Collection[tuple[Voter, int]],
    replica_count: int,
    latest_nonces: Mapping[int, int],
    allow_unanimous: bool = True,
) -> int:
    """Return the highest value that a quorum has reached, or 0.

    A quorum is a majority made of verified replicas, or else every replica.
    """
    values = [value for voter, value in acknowledgements if voter.counts_as_verified(latest_nonces)]
    majority = get_majority(replica_count)
    if len(values) >= majority:
        values.sort()
        return values[-majority]
    if (
        allow_unanimous
        and len(acknowledgements) == replica_count
        and not is_majority_damaged([voter for voter, _ in acknowledgements], replica_count)
    ):
        return min(value for _, value in acknowledgements)
    return 0


def describe_missing_quorum(voters: Collection[Voter], replica_count: int) -> str:
    """Tell an operator why the reachable `voters` have no leader, and what to do about it."""
    majority = get_majority(replica_count)
    unreachable = sorted(set(range(replica_count)) - {voter.replica_index for voter in voters})
    unverified = sorted(voter.replica_index for voter in voters if voter.trust < Trust.VERIFIED)
    override = (
        "accept the risk of losing confirmed data: stop the unverified replica with the newest "
        "data and run `caravel shard force-verify --shard S --replica R --accept-data-loss`"
    )
    if len(voters) < majority:
        return f"replicas {unreachable} are unreachable; start {majority} of {replica_count}"
    if is_majority_damaged(voters, replica_count):
        return (
            f"a majority is empty, outdated or corrupt (unverified replicas: {unverified}); "
            f"restore their directories, or {override}"
        )
    if unreachable and len(voters) - len(unverified) < majority:
        return (
            f"replicas {unverified} are unverified and replicas {unreachable} are unreachable; "
            f"start every replica, or {override}"
        )
    return "an election is in progress"
