"""Messages between the leaders of different shards. They are hints, so any may be lost."""

from caravel.protocol.client_messages import Redirect
from caravel.protocol.structs import Message

LEADER_CHANNEL = "leader"


class BacklogReport(Message):
    """The unfinished runs of each user on the sender's shard. The reply is `Acknowledgement`."""

    shard_index: int
    backlogs: list[tuple[str, str, int, float]]  # (user, pool, run_count, work_s)


class Acknowledgement(Message):
    """Shows the sender that it still reaches the shard's leader."""


LeaderMessage = BacklogReport
LeaderReply = Acknowledgement | Redirect
