"""The choice between serving a reader and redirecting it to an earlier reader."""

from collections import deque

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.limits import MAX_DIRECT_READER_COUNT
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.wire import FetchRequest


class RelayTree:
    """This worker's children in the relay tree of each object.

    A child stays one after its transfer, until another reader reports that it failed. A source
    therefore sends `MAX_DIRECT_READER_COUNT` copies, and one more per child that loses its copy.
    """

    def __init__(self) -> None:
        self._children: dict[RunId, dict[ObjectKey, deque[WorkerId]]] = {}

    def select_relay(self, request: FetchRequest) -> WorkerId | None:
        """Return the child that `request.reader` should ask, or None to serve it here."""
        key = request.key
        children = self._children.setdefault(key[0], {}).setdefault(key, deque())
        for worker_id in (request.reader, *request.failed_sources):
            if worker_id in children:
                children.remove(worker_id)
        if len(children) < MAX_DIRECT_READER_COUNT:
            children.append(request.reader)
            return None
        if not request.allows_redirect:
            return None
        children.rotate(-1)  # Round robin keeps the tree balanced.
        return children[-1]

    def release_run(self, run_id: RunId) -> None:
        self._children.pop(run_id, None)
