"""The decoded records of finished runs, since a client lists a run's tasks page by page."""

import asyncio

from caravel.protocol.identifiers import RunId
from caravel.protocol.task_graph import TaskGraph
from caravel.protocol.time_slices import SlicedCall
from caravel.store.runs.record import RunRecord, decode_record, is_segmented_encoding
from caravel.store.state import ShardState

# Besides one small record. A large one takes seconds to decode, and up to gigabytes to keep.
MAX_LARGE_RECORD_COUNT = 2
LARGE_RECORD_IDLE_TIMEOUT_S = 30.0

_Graph = tuple[RunRecord, TaskGraph]


def _decode_graph(archive: bytes) -> _Graph:
    record = decode_record(archive)
    return record, TaskGraph(record.plan, record.expansions)


class ArchiveCache:
    def __init__(self, state: ShardState) -> None:
        self._state = state
        self._small_graphs: dict[RunId, _Graph] = {}
        self._large_calls: dict[RunId, SlicedCall[_Graph]] = {}  # The latest read comes last.
        self._expiry_timers: dict[RunId, asyncio.TimerHandle] = {}

    async def read_graph(self, run_id: RunId) -> _Graph:
        state = self._state
        is_cached = run_id in self._small_graphs or run_id in self._large_calls
        if not (is_cached and state.get_history_state(run_id) == "finished"):
            if (archive := await state.history.read_detail(run_id, "archive")) is None:
                raise state.build_missing_run_error(run_id)
            if not is_segmented_encoding(archive):
                self._small_graphs = {run_id: _decode_graph(archive)}
            elif run_id not in self._large_calls:
                self._large_calls[run_id] = SlicedCall(_decode_graph, archive)
                self._large_calls[run_id].start()
        if run_id in self._small_graphs:
            return self._small_graphs[run_id]
        call = self._large_calls[run_id]
        self._remove_record(run_id)
        self._large_calls[run_id] = call
        self._expiry_timers[run_id] = asyncio.get_running_loop().call_later(
            LARGE_RECORD_IDLE_TIMEOUT_S, self._remove_record, run_id
        )
        if len(self._large_calls) > MAX_LARGE_RECORD_COUNT:
            self._remove_record(next(iter(self._large_calls)))
        return await call.wait()

    def _remove_record(self, run_id: RunId) -> None:
        del self._large_calls[run_id]
        if timer := self._expiry_timers.pop(run_id, None):
            timer.cancel()
