"""Which task may suspend which, and a worker's load as a task that may do so sees it."""

import math

from msgspec.structs import replace

from caravel.protocol.placement import (
    URGENCY_MARGIN,
    Load,
    RunRank,
    SuspensionOffer,
    SuspensionRequest,
)
from caravel.protocol.slot_times import apply_age

MIN_URGENCY_LEAD = 2 * URGENCY_MARGIN
# Placement prices a suspension as this wait, so a task prefers a free slot to a suspension, and
# a suspension to a wait for a task like itself.
SUSPENSION_COST_S = 0.005
SUSPENSION_COST_SHARE = 0.25  # Of the urgent task's duration.


def compute_urgency_lead(rank: RunRank, other: RunRank) -> float:
    """Return by how much `rank` precedes `other` in a worker's queue."""
    if rank.user != other.user:
        return other.urgency_key - rank.urgency_key
    if rank.priority != other.priority:
        return math.copysign(math.inf, rank.priority - other.priority)
    return other.own_urgency_key - rank.own_urgency_key


def is_offer_usable(offer: SuspensionOffer, request: SuspensionRequest) -> bool:
    return (
        request.duration_s <= offer.max_duration_s
        and request.memory_size <= offer.max_memory_size
        and compute_urgency_lead(request.rank, offer.rank) > MIN_URGENCY_LEAD
    )


def project_suspensions(load: Load, request: SuspensionRequest) -> Load:
    """Return a load in which the slots of the tasks that `request` may suspend are nearly free."""
    if not (offers := [x for x in load.suspension_offers if is_offer_usable(x, request)]):
        return load
    # The age of a report says nothing against its long tasks, so it applies only to the others.
    kept_count = max(load.slot_count - sum([offer.slot_count for offer in offers]), 0)
    cost_s = SUSPENSION_COST_S + SUSPENSION_COST_SHARE * request.duration_s
    lanes = load.lanes or [(0.0, 0.0)] * load.slot_count
    slots = list(zip(apply_age(load.slot_times_s[:kept_count], load.age_s), lanes, strict=False))
    slots = sorted(slots + [(cost_s, (0.0, 0.0))] * (load.slot_count - kept_count))
    own_key = request.rank.urgency_key
    passed_keys = {offer.rank.urgency_key for offer in offers} - {own_key}
    return replace(
        load,
        slot_times_s=[time_s for time_s, _ in slots],
        lanes=[lane for _, lane in slots] if load.lanes else [],
        backlogs=[
            backlog
            for backlog in load.backlogs
            if backlog.urgency_key <= own_key + URGENCY_MARGIN
            and backlog.urgency_key not in passed_keys
        ],
        transfer_s=max(load.transfer_s - load.age_s, 0.0),
        age_s=0.0,
        suspension_offers=[],
    )
