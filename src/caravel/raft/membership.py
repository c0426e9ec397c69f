"""The rules of membership changes, as pure functions (journal/shard-membership.md)."""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from caravel.protocol.errors import ConfigurationError
from caravel.protocol.limits import MAX_REPLICA_COUNT
from caravel.protocol.membership import (
    MEMBER_ID_STRIDE,
    Member,
    MemberChange,
    Membership,
    Role,
    get_replica_index,
)
from caravel.raft.quorum import get_majority, get_tolerated_loss_count

# Each retired address costs every replica one connection attempt per notice interval.
MAX_RETIRED_ADDRESS_COUNT = 100


def create_founding_membership(addresses: Iterable[str], address_version: int = 0) -> Membership:
    members = tuple(Member(index, address, Role.VOTER) for index, address in enumerate(addresses))
    return Membership(members, 0, address_version)


def override_addresses(membership: Membership, configured: Membership) -> Membership:
    """Apply the addresses of the cluster file, `configured`, if its `address_version` is higher."""
    if configured.address_version <= membership.address_version:
        return membership
    addresses = dict(
        zip(membership.list_newest_members(), configured.list_addresses(), strict=False)
    )
    members = tuple(
        replace(member, address=addresses.get(member, member.address))
        for member in membership.members
    )
    return replace(membership, members=members, address_version=configured.address_version)


def is_retired(membership: Membership, member_id: int, address: str) -> bool:
    """Whether the committed `membership` excludes the process with `member_id` at `address`.

    Machines that 0.2.1 retired have their successors' IDs, so the address is part of the identity.
    """
    newest_members, replica_index = membership.list_newest_members(), get_replica_index(member_id)
    if membership.version == 0 or replica_index >= len(newest_members):
        return False
    if (member := membership.find_member(member_id)) is None:
        return member_id < newest_members[replica_index].member_id
    return member.role is Role.LOST or member.address != address


def apply_change(
    membership: Membership, change: MemberChange, min_limited_role: Role = Role.LEAVING
) -> Membership:
    """Return `membership` after `change`, which leaves the set of voters as it is.

    At most a minority of the replica indices may have a role of `min_limited_role` or above.
    """
    newest_members = membership.list_newest_members()
    replica_index = get_replica_index(change.member_id)
    next_id = len(newest_members)
    if replica_index < len(newest_members):
        next_id = newest_members[replica_index].member_id + MEMBER_ID_STRIDE
    if not 0 <= change.member_id <= next_id or replica_index >= MAX_REPLICA_COUNT:
        raise ConfigurationError(
            f"member_id={change.member_id} is not the next ID of a shard with at most "
            f"max_replica_count={MAX_REPLICA_COUNT}; check the shard with `caravel shard`"
        )
    members = []
    for member in membership.members:
        if member.replica_index != replica_index or member.member_id >= change.member_id:
            members.append(member)
        elif member.role is not Role.LEARNER:
            role = Role.LOST if change.is_predecessor_lost else Role.LEAVING
            members.append(replace(member, role=max(role, member.role)))
    if change.member_id == next_id:
        members.append(Member(change.member_id, change.address, Role.LEARNER))
    changed = replace(membership, members=tuple(sorted(members, key=lambda item: item.member_id)))
    if changed == membership:
        return membership
    _validate_change(changed, change, min_limited_role)
    return replace(changed, address_version=max(membership.address_version, change.address_version))


def _validate_change(changed: Membership, change: MemberChange, min_role: Role) -> None:
    replica_index, replica_count = get_replica_index(change.member_id), changed.count_replicas()
    if replica_count == 1:
        # After a restore from a backup, the only member would be a quorum of the old membership.
        raise ConfigurationError(
            "a shard of 1 replica cannot change its members; add a shard with `caravel shard init`"
        )
    for member in changed.members:
        if member.address == change.address and member.replica_index != replica_index:
            raise ConfigurationError(
                f"address={change.address} belongs to replica={member.replica_index}; "
                "choose another address"
            )
    indices = sorted(
        {member.replica_index for member in changed.members if member.role >= min_role}
    )
    if len(indices) > (max_count := get_tolerated_loss_count(replica_count)):
        raise ConfigurationError(
            f"a shard of {replica_count} replicas replaces {max_count} at a time, not replicas "
            f"{indices}; start the earlier replacement, and wait until it is verified"
        )


def plan_voter_change(membership: Membership, complete_ids: Collection[int]) -> Membership | None:
    """Return `membership` with one voter removed or added, if such a step is due and safe.

    The members with `complete_ids` are verified, have caught up with the log, and hold the blobs
    referenced at `membership`.
    The successor is added first: every replica of a shard of 2 and a majority of the earlier 3
    can have only a wiped replica in common.
    """
    voters = {member.replica_index: member for member in membership.list_voters()}

    def has_complete_majority(members: Collection[Member]) -> bool:
        complete_count = sum(member.member_id in complete_ids for member in members)
        return complete_count >= get_majority(len(members))

    for member in membership.list_voters():
        if member != voters[member.replica_index]:
            if not has_complete_majority(voters.values()):
                return None
            return _remove_voter(membership, member)
    for index, member in enumerate(membership.members):
        if (
            member.role is Role.LEARNER
            and member.member_id in complete_ids
            and member.replica_index <= len(voters)  # The voters' indices stay consecutive.
            and has_complete_majority((voters | {member.replica_index: member}).values())
        ):
            members = list(membership.members)
            members[index] = replace(member, role=Role.VOTER)
            return replace(membership, members=tuple(members))
    return None


def _remove_voter(membership: Membership, voter: Member) -> Membership:
    members = tuple(member for member in membership.members if member != voter)
    used_addresses = {member.address for member in members}
    addresses = [item for item in membership.retired_addresses if item != voter.address]
    retired = tuple(item for item in (*addresses, voter.address) if item not in used_addresses)
    return replace(
        membership, members=members, retired_addresses=retired[-MAX_RETIRED_ADDRESS_COUNT:]
    )


def assign_version(membership: Membership, previous: Membership) -> Membership:
    """Return `membership` as the log entry that follows `previous`."""
    version = max(membership.version, previous.version + 1)
    known_versions = previous.get_retirement_versions()
    for member in previous.members:  # Its address may have been retired before it joined.
        known_versions.pop(member.address, None)
    versions = tuple(known_versions.get(item, version) for item in membership.retired_addresses)
    return replace(membership, version=version, retirement_versions=versions)


def select_receipt_issuers(
    membership: Membership, nonces: Mapping[int, int]
) -> tuple[dict[int, int], int]:
    """Return the nonce of valid blob receipts per replica index, and the replica count."""
    if membership.version == 0:
        # The founding members come from the cluster file, which must not affect replicated state.
        return dict(nonces), len(nonces)
    issuers = {
        member.replica_index: nonces[member.member_id]
        for member in membership.members
        if member.role is Role.VOTER and member.member_id in nonces
    }
    return issuers, membership.count_replicas()


def describe_pending_change(membership: Membership, member_id: int) -> str | None:
    """Tell an operator what the change at the replica index of `member_id` is waiting for."""
    members = membership.list_members(get_replica_index(member_id))
    if not members or members[-1].member_id < member_id:
        return "the new member has not received the log yet"
    if members[-1].member_id > member_id:
        return f"the member at address={members[-1].address} replaces this one"
    if members[0].role is Role.LEAVING:
        return (
            f"the member at address={members[0].address} is removed once the others hold every "
            "blob; if only it has one, start it, or repeat `caravel shard replace` with --lost"
        )
    if members[0].role is not Role.VOTER:
        return "the new member is receiving the log and the blobs"
    return None
