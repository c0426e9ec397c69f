"""Replicas that cannot fetch their missing blobs."""

from tests.simulation import test_retired_members as retired_members
from tests.simulation.raft_scenario import CONVERGENCE_TIMEOUT_S, REVOCATION, ChecksumApplication

shard = retired_members.shard


def test_unverified_leader_commits_after_a_power_loss(shard, monkeypatch):
    for replica in shard.replicas:
        replica.lose_power()
    with monkeypatch.context() as context:
        context.setattr(ChecksumApplication, "is_complete", lambda self: False)
        shard.start_replicas()
        assert shard.clock.run_until(
            lambda: any(replica.is_leader for replica in shard.replicas), CONVERGENCE_TIMEOUT_S
        )
        (leader,) = (replica for replica in shard.replicas if replica.is_leader)
        index = leader.core.log.last_index
        leader.process.run_step(leader.core.propose, REVOCATION)
        assert shard.clock.run_until(
            lambda: all(replica.applied_index > index for replica in shard.replicas),
            CONVERGENCE_TIMEOUT_S,
        )
    retired_members.wait_until_converged(shard)
