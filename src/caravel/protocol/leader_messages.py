"""Messages between the leaders of different shards. They are hints, so any may be lost."""

from caravel.protocol.blob_pins import PinIdBatch
from caravel.protocol.client_messages import Redirect
from caravel.protocol.quotas import QuotaReport
from caravel.protocol.shard_map import ShardVersion
from caravel.protocol.structs import Message

LEADER_CHANNEL = "leader"


class BacklogReport(Message):
    """The unfinished runs of each user on the sender's shard. The reply is `Acknowledgement`."""

    shard_index: int
    # (user, pool, run_count, work_s, usage_s, finished_time_s). The last is the slot time, per slot
    # of the pool, of the runs that finished since the last report. `usage_s` caps each run's part.
    backlogs: list[tuple[str, str, int, float, float, float]]


class AddressReport(Message):
    """The sender's own entry of the shard map. The reply is `Acknowledgement`."""

    shard_index: int
    addresses: list[str]
    version: ShardVersion


class CheckPins(Message):
    """The sender holds these pins for the recipient's runs. `ObsoletePins` may follow."""

    pin_ids: PinIdBatch


class ObsoletePins(Message):
    """No run references these pins of the recipient, and none ever will."""

    pin_ids: PinIdBatch


class Acknowledgement(Message):
    """Shows the sender that it still reaches the shard's leader."""

    shard_count: int | None = None  # Of that leader's shard map, in the reply to `AddressReport`.
    has_key_fence: bool = False  # Likewise: it has fenced the buckets that move to the reporter.


LeaderMessage = BacklogReport | QuotaReport | AddressReport | CheckPins | ObsoletePins
LeaderReply = Acknowledgement | Redirect
