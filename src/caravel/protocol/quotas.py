"""Quotas for users and teams: their values, and the messages that set and enforce them."""

import numbers

from caravel.protocol.errors import InvalidArgumentError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MAX_USER_NAME_SIZE
from caravel.protocol.resources import parse_pool_name
from caravel.protocol.structs import Message, Record, convert_to_exact_str

QUOTA_SHARD_INDEX = 0  # It orders the changes. Every shard enforces its own copy.
MAX_QUOTA_SLOT_COUNT = 10**9
MAX_QUOTA_POOL_COUNT = 32
MAX_QUOTA_ENTRY_COUNT = 10_000  # Of the quotas, and of the members of all teams.
# Starts the stall reason of a run that has no slot. A task that waits for it gives up its own.
QUOTA_WAIT_TEXT = "its ready tasks wait for the quota of"


class Quota(Record):
    """Covers the user `name` and the members of the team `name`. None is no limit."""

    name: str
    max_slots: int | None = None
    pools: list[str] | None = None


class QuotaInfo(Record):
    """See `Client.list_quotas`."""

    name: str
    max_slots: int | None
    pools: list[str] | None
    members: list[str]  # Of the team `name`.
    used_slot_count: int | None  # Over all shards. It is counted only with `max_slots`.


class UpdateQuotas(Message):
    """Removes each quota without a limit, and each user with an empty team. Returns None."""

    quotas: list[Quota] = []
    teams: dict[str, str] = {}  # By user.


class ReadQuotas(Message):
    """Returns the `UpdateQuotas` that gives an empty table the content of the shard's."""


class SyncQuotas(Message):
    """Returns None once the shard has logged the current table of `QUOTA_SHARD_INDEX`."""


class ListQuotas(Message):
    """Returns `list[QuotaInfo]`. An ordinary user gets only those that cover them."""


class SlotDemand(Message):
    """A worker's tasks of a run with `RunSummary.max_slots`, after each change and `SlotGrant`."""

    run_id: RunId
    sequence_number: int = 0  # Of the last `SlotGrant` for the run on this connection.
    granted_count: int = 0  # The part of that grant that the worker has kept.
    # Of the running tasks, then of the next queued ones, as far as the worker could hold them all.
    slot_counts: list[int] = []
    running_count: int = 0  # The slots of the former.
    startable_count: int = 0  # Those, and the slots of the queued tasks that could start now.


class SlotGrant(Message):
    """The worker may start tasks of the run while all of them hold at most `slot_count` slots."""

    run_id: RunId
    sequence_number: int
    slot_count: int


class SlotRequest(Record):
    """The sum of a run's `SlotDemand`s. The fields that order it are as in `RunSummary`."""

    run_id: RunId
    user: str
    is_nested: bool
    priority: int = 0
    urgency_key: float = 0.0
    own_urgency_key: float = 0.0
    held_count: int = 0  # Running, or granted.
    startable_count: int = 0
    requested_count: int = 0
    unit_count: int = 1  # It divides the slot count of each task.


class QuotaReport(Message):
    """From one leader to another. See `store.leader.quotas.claims`."""

    shard_index: int
    table_digest: int
    claims: dict[str, int]  # By quota name: the slots that the shard holds, or wants to grant.
    requests: list[SlotRequest]  # Of its runs that hold slots, or are due to get some.
    request_id: int | None = None  # If set, the recipient answers with its own report.
    answered_id: int | None = None


def parse_quota_name(name: object, parameter: str = "name") -> str:
    """Return the name of a user or a team."""
    if not (
        isinstance(name, str)
        and name.isprintable()
        and 0 < len(name.encode()) <= MAX_USER_NAME_SIZE
    ):
        raise InvalidArgumentError(
            f"{parameter}={name!r:.120} must be a printable str of 1 to {MAX_USER_NAME_SIZE} bytes"
        )
    return convert_to_exact_str(name)


def parse_quota(name: object, max_slots: object, pools: object) -> Quota:
    quota = Quota(parse_quota_name(name))
    if max_slots is not None:
        if (
            not isinstance(max_slots, numbers.Integral)
            or isinstance(max_slots, bool)
            or not 1 <= int(max_slots) <= MAX_QUOTA_SLOT_COUNT
        ):
            raise InvalidArgumentError(
                f"{max_slots=!r:.80} must be an int from 1 to {MAX_QUOTA_SLOT_COUNT}, or None for "
                "no limit"
            )
        quota.max_slots = int(max_slots)
    if pools is not None:
        if not (
            isinstance(pools, list | tuple | set | frozenset)
            and 0 < len(pools) <= MAX_QUOTA_POOL_COUNT
            and all(isinstance(pool, str) for pool in pools)
        ):
            raise InvalidArgumentError(
                f"{pools=!r:.120} must be a list of 1 to {MAX_QUOTA_POOL_COUNT} pool names, or "
                "None for all pools"
            )
        try:
            quota.pools = sorted(set(map(parse_pool_name, pools)))
        except InvalidArgumentError as error:
            raise InvalidArgumentError(f"pools has an invalid name: {error}") from None
    return quota
