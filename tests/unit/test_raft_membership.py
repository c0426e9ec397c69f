import pytest
from msgspec.structs import replace

from caravel.protocol.errors import ConfigurationError
from caravel.protocol.membership import Member, MemberChange, Membership, Role
from caravel.raft.membership import (
    MAX_RETIRED_ADDRESS_COUNT,
    apply_change,
    assign_version,
    is_retired,
    plan_voter_change,
    select_receipt_issuers,
)
from caravel.raft.messages import Trust
from caravel.raft.quorum import Quorum, Voter

VOTERS = dict.fromkeys(range(3), Role.VOTER)
REPLACING = VOTERS | {0: Role.LEAVING, 8: Role.LEARNER}
REPLACED = dict.fromkeys([1, 2, 8], Role.VOTER)


def build_membership(roles):
    return Membership(tuple(Member(key, f"host:{key}", roles[key]) for key in sorted(roles)), 1)


def test_successor_becomes_a_voter_before_its_predecessor_is_removed():
    membership = apply_change(build_membership(VOTERS), MemberChange(8, "host:8"))
    assert membership == build_membership(REPLACING)
    assert plan_voter_change(membership, [0, 1, 2]) is None
    for expected in (REPLACING | {8: Role.VOTER}, REPLACED):
        assert plan_voter_change(membership, [0, 8]) is None
        membership = plan_voter_change(membership, [1, 8])
        assert membership.members == build_membership(expected).members
    assert membership.retired_addresses == ("host:0",)
    assert plan_voter_change(membership, [1, 2, 8]) is None


def replace_first_replica(addresses):
    membership = build_membership(VOTERS)
    for generation, address in enumerate(addresses, 1):
        membership = apply_change(membership, MemberChange(8 * generation, address))
        while changed := plan_voter_change(membership, [1, 2, 8 * generation]):
            membership = changed
    return membership


def test_reused_address_is_not_retired():
    assert replace_first_replica(["host:0"]).retired_addresses == ()
    assert replace_first_replica(["new:1", "host:0"] * 2).retired_addresses == ("new:1",)


@pytest.mark.parametrize("retirement_versions", [(), (5,)])
def test_retirement_version_is_unchanged_by_a_forced_version(retirement_versions):
    previous = Membership(build_membership(VOTERS).members, 5, 0, ("old:1",), retirement_versions)
    forced = assign_version(replace(previous, version=1_800_000_000), previous)
    changed = assign_version(replace(forced, retired_addresses=("old:1", "old:2")), forced)
    assert changed.get_retirement_versions() == {"old:1": 5, "old:2": 1_800_000_001}


def test_address_that_is_retired_again_gets_the_new_version():
    previous = Membership(build_membership(REPLACING).members, 9, 0, ("host:0",), (5,))
    removed = replace(previous, members=build_membership(REPLACED).members)
    assert assign_version(removed, previous).get_retirement_versions() == {"host:0": 10}


def test_only_the_newest_retired_addresses_are_kept():
    addresses = [f"new:{port}" for port in range(MAX_RETIRED_ADDRESS_COUNT + 1)]
    assert replace_first_replica(addresses).retired_addresses == tuple(addresses[:-1])


@pytest.mark.parametrize("is_lost", [False, True])
def test_delayed_request_changes_nothing(is_lost):
    membership = build_membership(REPLACED)
    assert apply_change(membership, MemberChange(8, "other:1", is_lost)) == membership


@pytest.mark.parametrize(
    ("roles", "change", "expected"),
    [
        (REPLACING, MemberChange(9, "host:9"), "1 at a time"),
        (REPLACING, MemberChange(9, "host:9", True), "1 at a time"),
        (VOTERS, MemberChange(8, "host:1"), "belongs to replica=1"),
        (VOTERS, MemberChange(4, "host:4"), "not the next ID"),
        (VOTERS, MemberChange(-8, "host:4"), "not the next ID"),
        (dict.fromkeys(range(5), Role.VOTER), MemberChange(5, "host:5"), "max_replica_count=5"),
        ({0: Role.VOTER}, MemberChange(1, "host:1"), "1 replica"),
    ],
)
def test_invalid_change_is_refused(roles, change, expected):
    with pytest.raises(ConfigurationError, match=expected):
        apply_change(build_membership(roles), change)


@pytest.mark.parametrize(
    ("member_id", "address", "expected"),
    [(0, "host:0", True), (1, "old:1", True), (1, "host:1", False), (9, "new:1", False)],
)
def test_identity_is_an_id_at_an_address(member_id, address, expected):
    assert is_retired(build_membership(REPLACED), member_id, address) == expected


def test_neither_a_learner_nor_a_leaving_member_issues_receipts():
    nonces = {member_id: 100 + member_id for member_id in REPLACING}
    assert select_receipt_issuers(build_membership(REPLACING), nonces) == ({1: 101, 2: 102}, 3)


@pytest.mark.parametrize(
    ("roles", "trust", "expected"),
    [
        ({}, Trust.UNVERIFIED, 0),
        ({0: Role.LOST}, Trust.UNVERIFIED, 1),
        ({0: Role.LOST, 8: Role.LOST}, Trust.UNVERIFIED, 1),
        ({0: Role.LOST}, Trust.DAMAGED, 0),
    ],
)
def test_lost_member_counts_as_the_damaged_one(roles, trust, expected):
    votes = [(Voter(1, 101, Trust.UNVERIFIED), 1), (Voter(2, 102, trust), 1)]
    assert Quorum(build_membership(REPLACING | roles)).compute_value(votes, {}) == expected


@pytest.mark.parametrize(
    ("trusts", "expected"),
    [
        ({0: Trust.VERIFIED, 1: Trust.VERIFIED}, 0),
        ({8: Trust.VERIFIED, 1: Trust.VERIFIED}, 0),
        ({0: Trust.UNVERIFIED, 1: Trust.UNVERIFIED, 2: Trust.DAMAGED}, 1),
        ({8: Trust.DAMAGED, 1: Trust.UNVERIFIED, 2: Trust.DAMAGED}, 1),
        ({0: Trust.DAMAGED, 1: Trust.UNVERIFIED, 2: Trust.DAMAGED}, 0),
    ],
)
def test_leaving_member_or_its_successor_completes_only_a_unanimous_quorum(trusts, expected):
    votes = [(Voter(member_id, 7, trust), 1) for member_id, trust in trusts.items()]
    nonces = dict.fromkeys(trusts, 7)
    assert Quorum(build_membership(REPLACING)).compute_value(votes, nonces) == expected


@pytest.mark.parametrize(("member_ids", "expected"), [([8, 2], 0), ([0, 2], 1)])
def test_second_replacement_needs_the_first_leaving_member(member_ids, expected):
    votes = [(Voter(member_id, 7, Trust.UNVERIFIED), 1) for member_id in member_ids]
    quorum = Quorum(build_membership(REPLACING | {1: Role.LOST, 9: Role.LEARNER}))
    assert quorum.compute_value(votes, {}) == expected


def test_stall_after_a_second_loss_names_the_old_machine_and_not_its_running_successor():
    quorum = Quorum(build_membership(REPLACING | {1: Role.LOST, 9: Role.LEARNER}))
    reason = quorum.describe_absence([Voter(2, 2, Trust.VERIFIED), Voter(8, 8, Trust.DAMAGED)])
    assert "address=host:0" in reason
    assert "shard replace" not in reason
