"""Messages between overlay neighbors. Any of them may be lost."""

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.structs import Message
from caravel.protocol.tasks import OutputReference
from caravel.protocol.worker_messages import Delegate

PEER_CHANNEL = "peer"


class Hello(Message):
    """The first message in each direction."""

    worker_id: WorkerId


class Ping(Message):
    is_reply: bool


class Leave(Message):
    """The sender is draining and takes no more tasks."""


class Backlog(Message):
    """The sender has queued tasks. Its surplus is those that will not start soon."""

    surplus_deadline: float  # The earliest one, or infinity without a surplus.
    lifetime_s: float


class Pull(Message):
    task_count: int
    max_deadline: float | None = None  # Set by a full worker, which takes only earlier surplus.


class PullReply(Message):
    delegations: list[Delegate]
    backlog: Backlog | None


class HandOver(Message):
    """Asks the recipient to copy and adopt the outputs of the draining sender."""

    run_id: RunId
    outputs: list[OutputReference]


PlacementMessage = Delegate | Backlog | Pull | PullReply
PeerMessage = PlacementMessage | Hello | Ping | Leave | HandOver
