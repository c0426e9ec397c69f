"""Deliberate bugs in membership changes. Each returns a patch."""

from unittest.mock import patch

from caravel.raft import core
from caravel.raft.membership import create_founding_membership, plan_voter_change
from caravel.raft.quorum import Quorum
from tests.simulation.membership_changes import Operator


def reuse_identity_at_a_new_address():
    """The procedure of 0.2.1: the members learn a new address for the same identity."""

    def move_identity(operator, replica_index, is_lost, machine=None):
        shard = operator._shard
        if any(item.has_lost_state or item.unrevoked_epoch is not None for item in shard.replicas):
            return
        # The retired machine keeps the first cluster file, and has no addresses in its log.
        membership = create_founding_membership(map(str, range(len(shard.replicas))), 1000)
        shard.replicas[replica_index].configured_membership = membership
        shard.replicas[replica_index].lose_power()
        successor = shard.replicas[replica_index] = shard.add_machine(replica_index)
        successor.has_lost_state = True
        addresses = [replica.address for replica in shard.replicas]
        shard.membership = create_founding_membership(addresses, len(shard.machines))
        for replica in shard.replicas:
            replica.configured_membership = shard.membership
            replica.crash()
            replica.start()

    return patch.multiple(Operator, replace_machine=move_identity, grow_shard=lambda _: None)


def remove_without_waiting_for_blobs():
    def plan_at_once(membership, complete_ids):
        return plan_voter_change(membership, [member.member_id for member in membership.members])

    return patch.object(core, "plan_voter_change", plan_at_once)


def shrink_the_majority_for_a_lost_member():
    initialize = Quorum.__init__

    def initialize_with_smaller_majority(quorum, membership):
        initialize(quorum, membership)
        quorum._majority -= len(quorum._lost_ids)

    return patch.object(Quorum, "__init__", initialize_with_smaller_majority)


MEMBERSHIP_BUGS = {
    reuse_identity_at_a_new_address: "safety",
    remove_without_waiting_for_blobs: "safety: a removal left a blob on a minority",
    shrink_the_majority_for_a_lost_member: "safety",
}
