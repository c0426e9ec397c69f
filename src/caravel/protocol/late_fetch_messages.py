"""A reader's report of a late fetch, and the leader's alternatives. No result depends on them."""

from caravel.protocol.identifiers import RunId, WorkerId
from caravel.protocol.structs import Message


class LateFetch(Message):
    """A task waits for these outputs, from one source. `FetchAlternatives` may follow for each."""

    run_id: RunId
    task_indices: list[int]
    missing_size: int  # Of all that the reader awaits from this source.


class FetchAlternatives(Message):
    run_id: RunId
    task_index: int
    digest: bytes
    reader_ids: list[WorkerId]  # They may have a copy.
    # The store's copy or a recomputation would arrive sooner than the bytes of this slow holder.
    abandoned_holder: WorkerId | None
