"""Group commit: packs the commands that arrive during one Raft round into one log entry."""

import asyncio
import itertools
import time
from collections import deque

from caravel.protocol.errors import CaravelError
from caravel.protocol.identifiers import RunId
from caravel.protocol.limits import MIB
from caravel.raft.node import RaftNode
from caravel.store.commands import (
    Batch,
    ClientCommand,
    ClientOperation,
    Command,
    Outcome,
    encode_batch,
)

# A batch of this size does not wait for the round in flight, so that on a saturated shard the
# leader applies one entry while the followers apply another.
PIPELINED_COMMAND_COUNT = 128
MAX_PIPELINE_DEPTH = 8
MAX_BATCH_COMMAND_COUNT = 1024
MAX_BATCH_SIZE = 4 * MIB


class CommandBatcher:
    def __init__(self, raft: RaftNode) -> None:
        self.queued_commands: list[Command] = []
        self.proposed_batches: deque[Batch] = deque()  # In log order.
        self._raft = raft
        self._loop = asyncio.get_running_loop()
        self._request_ids = itertools.count()
        self._outcomes: dict[int, asyncio.Future[Outcome]] = {}
        self._is_closed = False

    def add_command(self, command: Command) -> None:
        queue = self.queued_commands
        queue.append(command)
        if len(queue) == 1:
            if not self.proposed_batches:
                self._loop.call_soon(self.propose_batches)
        elif len(queue) == PIPELINED_COMMAND_COUNT:
            self.propose_batches()

    async def execute_operation(self, operation: ClientOperation) -> RunId | None:
        """Log `operation`, then return or raise its outcome."""
        request_id = next(self._request_ids)
        future = self._outcomes[request_id] = self._loop.create_future()
        self.add_command(ClientCommand(request_id, operation))
        outcome: Outcome = await future
        if isinstance(outcome, CaravelError):
            raise outcome
        return outcome

    def set_outcome(self, request_id: int, outcome: Outcome) -> None:
        future = self._outcomes.pop(request_id)
        if not future.cancelled():
            future.set_result(outcome)

    def propose_batches(self) -> None:
        """Propose what the pipeline has room for. Raft refuses during a leadership transfer."""
        queue, proposed = self.queued_commands, self.proposed_batches
        while not self._is_closed and len(proposed) < MAX_PIPELINE_DEPTH:
            if len(queue) < (PIPELINED_COMMAND_COUNT if proposed else 1):
                return
            batch = Batch(time.time(), queue[:MAX_BATCH_COMMAND_COUNT])
            while len(payload := encode_batch(batch)) > MAX_BATCH_SIZE and len(batch.commands) > 1:
                del batch.commands[len(batch.commands) // 2 :]
            if not self._raft.propose(payload):
                return
            proposed.append(batch)
            del queue[: len(batch.commands)]

    def close(self) -> None:
        self._is_closed = True
