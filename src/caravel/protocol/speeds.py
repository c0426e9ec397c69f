"""Workers' measured speeds, which one leader compares. No result depends on them."""

from typing import Literal

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.structs import Message, Record

# One leader compares the speeds, so all shards get one verdict, and a change costs one message.
SPEED_SHARD_INDEX = 0
MIN_PROBE_PEER_COUNT = 2  # With one peer, a low rate could be that peer's.

LinkDirection = Literal["downlink", "uplink"]
SpeedResource = Literal["cpu", "downlink", "uplink"]
CpuLimit = Literal["stalls", "steal time", "other processes", "cgroup quota"]
LINK_DIRECTIONS: tuple[LinkDirection, ...] = "downlink", "uplink"


class WorkerSpeed(Record):
    """A worker's measurements, and the leader's verdict on them."""

    # The share of a core per slot that its tasks can get, from 0 to 1.
    cpu_speed: float = 1.0
    receive_rate: int = 0  # Bytes per second, or 0 until it is measured.
    send_rate: int = 0  # Likewise.
    start_delay_s: float = 0.0  # The usual slot time of a task outside its function.
    slow_resources: tuple[SpeedResource, ...] = ()  # In these it is far below its pool's median.
    cpu_factor: float = 1.0  # The median `cpu_speed` over its own if its CPU is slow, else 1.
    cpu_limit: CpuLimit | None = None  # The largest reason why `cpu_speed` is below 1.

    def get_link_rate(self, direction: LinkDirection) -> int:
        return self.receive_rate if direction == "downlink" else self.send_rate


class SpeedReport(Message):
    """Sent when a measurement has changed, and on each new connection."""

    speed: WorkerSpeed
    probed_direction: LinkDirection | None = None  # Its rate is the result of a `ProbeLink`.


class SpeedVerdict(Message):
    """The new values of these fields of the recipient's `WorkerSpeed`."""

    slow_resources: tuple[SpeedResource, ...]
    cpu_factor: float


class ProbeLink(Message):
    """Asks the recipient to fill one direction of its link with all `peer_ids` at once."""

    direction: LinkDirection
    peer_ids: list[WorkerId]
    sufficient_rate: int  # The probe ends early once it has reached this rate.
