"""Turns repeated reads of a run's logs into each line once."""

import re

from msgspec.structs import replace

from caravel.protocol.client_messages import LogPage, TaskLog

POLL_INTERVAL_S = 0.25
# A worker keeps the start and the end of a long log, with this between them.
_OMISSION = re.compile(rb"\n\[(\d{1,18}) bytes omitted\]\n")
_COMPARED_SIZE = 256


class LogStream:
    def __init__(self) -> None:
        self.position = 0  # The number of ended attempts whose logs were read.
        self.is_finished = False
        self.poll_delay_s = 0.0
        # By running task: how many bytes of its output were returned, and the first of them.
        self._returned: dict[int, tuple[int, bytes]] = {}

    def select_new_logs(self, page: LogPage) -> list[TaskLog]:
        self.position += len(page.logs)
        self.is_finished = page.is_final
        logs = [self._remove_returned_text(log, is_running=False) for log in page.logs]
        logs += [self._remove_returned_text(log, is_running=True) for log in page.running_logs]
        return [log for log in logs if log.text]

    def _remove_returned_text(self, log: TaskLog, is_running: bool) -> TaskLog:
        data = log.text.encode()
        if is_running:  # An incomplete line waits for its end.
            data = data[: max(data.rfind(b"\n"), data.rfind(b"\r")) + 1]
        offset, prefix = self._returned.pop(log.task_index, (0, b""))
        size, head_size, tail_start = len(data), len(data), len(data)
        if match := _OMISSION.search(data):
            head_size, tail_start = match.span()
            size += int(match[1]) - len(match[0])
        if offset > size or not data.startswith(prefix[:head_size]):
            offset = 0  # The task has started again on another worker.
        if is_running:
            self._returned[log.task_index] = size, data[:_COMPARED_SIZE]
        if size - offset <= len(data) - tail_start:
            data = data[len(data) - (size - offset) :]
        else:
            data = data[min(offset, head_size) :]
        return replace(log, text=data.decode(errors="replace"))
