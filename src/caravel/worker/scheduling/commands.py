"""Store commands that have no result yet. Each is sent again on every new connection."""

import itertools
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import msgspec

from caravel.protocol.identifiers import get_shard_index
from caravel.protocol.worker_messages import AnyTaskCommand, CommandResult
from caravel.worker.scheduling.host import SchedulerHost
from caravel.worker.scheduling.loads import LoadReporter

ResultHandler = Callable[[Any, CommandResult], None]


class _PendingCommand(msgspec.Struct):
    shard_index: int
    command: AnyTaskCommand
    handler: ResultHandler | None
    argument: Any


class CommandSender:
    def __init__(self, host: SchedulerHost, loads: LoadReporter) -> None:
        self.generate_request_id = itertools.count().__next__
        self.pending: dict[int, _PendingCommand] = {}
        self.last_send_times: defaultdict[int, float] = defaultdict(float)
        self.on_send: Callable[[int, float], None] = lambda shard_index, now: None
        self._loads = loads
        self._host = host

    def send_command(
        self, command: AnyTaskCommand, handler: ResultHandler | None = None, argument: Any = None
    ) -> None:
        """Send `command`, and call `handler(argument, result)` once."""
        shard_index = get_shard_index(command.run_id)
        self.pending[command.request_id] = _PendingCommand(shard_index, command, handler, argument)
        now = self.last_send_times[shard_index] = self._host.get_time()
        self._loads.refresh_report(shard_index, now)
        self._host.send_to_store(shard_index, command)
        self.on_send(shard_index, now)

    def handle_result(self, result: CommandResult) -> None:
        if (pending := self.pending.pop(result.request_id, None)) and pending.handler:
            pending.handler(pending.argument, result)

    def resend_commands(self, shard_index: int) -> None:
        for pending in self.pending.values():
            if pending.shard_index == shard_index:
                self._host.send_to_store(shard_index, pending.command)
