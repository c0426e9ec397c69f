"""Store commands that have no result yet. Each is sent again on every new connection."""

import itertools
from collections import defaultdict, deque
from collections.abc import Callable
from typing import Any

from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.limits import MAX_CLAIM_TICKET_COUNT
from caravel.protocol.worker_messages import AnyTaskCommand, ClaimTasks, CommandResult, CommitTask
from caravel.worker.scheduling.host import SchedulerHost

ResultHandler = Callable[[Any, CommandResult], None]


class CommandSender:
    def __init__(self, host: SchedulerHost) -> None:
        self.generate_request_id = itertools.count().__next__
        self.pending: dict[int, tuple[int, AnyTaskCommand, ResultHandler, Any]] = {}
        # Per shard: the tasks that results granted, less those that were committed.
        self.owned_task_counts: defaultdict[int, int] = defaultdict(int)
        self.last_send_times: defaultdict[int, float] = defaultdict(float)
        self._host = host
        self._full_claims: defaultdict[int, deque[tuple[ClaimTasks, ResultHandler, Any]]] = (
            defaultdict(deque)
        )

    def send_command(self, command: AnyTaskCommand, handler: ResultHandler, argument: Any) -> None:
        """Send `command`, and call `handler(argument, result)` once."""
        shard_index = get_shard_index(command.run_id)
        self.pending[command.request_id] = shard_index, command, handler, argument
        self.last_send_times[shard_index] = self._host.get_time()
        self._host.send_to_store(shard_index, command)

    def send_claim(self, command: ClaimTasks, handler: ResultHandler, argument: Any) -> None:
        """Send full-size claims one at a time, so that no log entry stalls the shard."""
        if len(command.tasks) < MAX_CLAIM_TICKET_COUNT:
            self.send_command(command, handler, argument)
            return
        claims = self._full_claims[get_shard_index(command.run_id)]
        claims.append((command, handler, argument))
        if len(claims) == 1:
            self.send_command(command, self._finish_full_claim, claims)

    def _finish_full_claim(
        self, claims: deque[tuple[ClaimTasks, ResultHandler, Any]], result: CommandResult
    ) -> None:
        _, handler, argument = claims.popleft()
        if claims:
            self.send_command(claims[0][0], self._finish_full_claim, claims)
        handler(argument, result)

    def handle_result(self, result: CommandResult) -> None:
        if entry := self.pending.pop(result.request_id, None):
            shard_index, command, handler, argument = entry
            granted_count = len(result.specs) + len(result.tickets)
            self.owned_task_counts[shard_index] += granted_count - (type(command) is CommitTask)
            handler(argument, result)

    def has_pending_command(self, shard_index: int, max_request_id: int) -> bool:
        return any(
            request_id <= max_request_id and entry[0] == shard_index
            for request_id, entry in self.pending.items()
        )

    def resend_commands(self, shard_index: int) -> None:
        for command_shard_index, command, _, _ in self.pending.values():
            if command_shard_index == shard_index:
                self._host.send_to_store(shard_index, command)
