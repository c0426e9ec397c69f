"""Election timing and the state of one campaign."""

from collections import deque
from dataclasses import dataclass, field
from random import Random

from caravel.raft.quorum import Voter

TICK_INTERVAL_S = 0.05
ELECTION_TIMEOUT_S = 0.6
STALL_THRESHOLD_S = 0.25
CAMPAIGN_STAGGER_S = 0.03
MAX_BACKOFF_FACTOR = 8
# Leaders that are deposed in quick succession are probably slow, and each election adds load.
RECENT_TERM_AGE_S = 20.0
MAX_RECENT_TERM_COUNT = 5
RETIREMENT_NOTICE_INTERVAL_S = 1.0
# A damaged replica could complete a quorum of retired machines, so it first waits for a notice.
DAMAGED_VOTE_DELAY_S = 2 * RETIREMENT_NOTICE_INTERVAL_S


@dataclass(slots=True)
class Campaign:
    """A pre-vote, then a vote among the nonces that granted the pre-vote."""

    campaign_id: int
    is_pre_vote: bool = True
    grants: dict[int, Voter] = field(default_factory=dict)


class ElectionTimer:
    """Decides when a replica campaigns. `rank` orders replicas that react to the same event."""

    def __init__(self, rank: int, random: Random, now: float) -> None:
        self._rank = rank
        self._random = random
        self.failed_election_count = 0
        self._term_times: deque[float] = deque(maxlen=MAX_RECENT_TERM_COUNT)
        self.restart(now)

    def record_term(self, now: float) -> None:
        self._term_times.append(now)

    def compute_timeout_factor(self, now: float) -> int:
        """Return 1 for up to two recent terms, such as a start and one fault, and then more."""
        while self._term_times and self._term_times[0] < now - RECENT_TERM_AGE_S:
            self._term_times.popleft()
        return max(len(self._term_times) - 1, 1)

    def restart(self, now: float) -> None:
        # The backoff lets an election finish on disks whose sync outlasts the base timeout.
        factor = min(self.failed_election_count, MAX_BACKOFF_FACTOR)
        factor = max(factor, self.compute_timeout_factor(now))
        self.deadline = now + ELECTION_TIMEOUT_S * factor * (1 + self._random.random())

    def expedite(self, now: float) -> None:
        self.deadline = min(self.deadline, now + CAMPAIGN_STAGGER_S * (self._rank + 0.2))

    def postpone(self, now: float) -> None:
        """Leave time for another replica's campaign, which a second one would split."""
        self.deadline = max(self.deadline, now + CAMPAIGN_STAGGER_S * (self._rank + 2))
