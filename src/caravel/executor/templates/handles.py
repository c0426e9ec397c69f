"""The registry's side of one template or spawner process."""

import asyncio
import dataclasses
import os
import time

import msgspec

from caravel.executor.templates.pauses import kill_if_paused, kill_process_group
from caravel.executor.templates.sockets import generate_socket_path
from caravel.protocol.limits import MAX_FRAME_SIZE, TEMPLATE_IMPORT_TIMEOUT_S
from caravel.protocol.template_messages import (
    ExecutorSettings,
    ForkTemplate,
    ImportStarted,
    TemplateEvent,
    TemplateReady,
    TemplateStarted,
    Variables,
    encode_line,
)

_decode_event = msgspec.json.Decoder(TemplateEvent).decode


class TemplateImportError(Exception):
    """The import of the module `args[0]` failed, timed out or is not safe to fork after."""


@dataclasses.dataclass(eq=False)
class TemplateHandle:
    path: str
    pid: int
    reader: asyncio.StreamReader  # It ends when the process exits.
    writer: asyncio.StreamWriter  # The process exits when it is closed.
    description: TemplateReady
    imported_names: frozenset[str] = frozenset()  # The requested modules that it added.
    absent_names: frozenset[str] = frozenset()
    settings: ExecutorSettings | None = None  # None for the root.
    private_key: tuple[str, Variables] | None = None  # Set if it has a run's variables.
    parent: "TemplateHandle | None" = None
    children: list["TemplateHandle"] = dataclasses.field(default_factory=list)
    spawner: "TemplateHandle | None" = None
    used_at: float = dataclasses.field(default_factory=time.monotonic)

    def is_running(self) -> bool:
        return not self.reader.at_eof() and not self.writer.is_closing()

    def get_size(self) -> int:
        spawner_size = self.spawner.get_size() if self.spawner else 0
        return spawner_size + (self.description.added_size if self.is_running() else 0)

    def list_descendants(self) -> list["TemplateHandle"]:
        """Each template comes before its parent."""
        return [item for child in self.children for item in (*child.list_descendants(), child)]

    def close(self) -> None:
        """End this process and those forked from it, except for executors."""
        for child in (*self.children, self.spawner):
            if child is not None:
                child.close()
        self.spawner = None
        if self.parent is not None and self in self.parent.children:
            self.parent.children.remove(self)
        self.writer.close()
        if os.path.exists(self.path):
            os.unlink(self.path)

    async def fork_process(
        self,
        settings: ExecutorSettings,
        variables: Variables,
        module_names: list[str],
        is_spawner: bool = False,
    ) -> "TemplateHandle":
        """Raises `TemplateImportError`, or `OSError` if the fork ends before its first import."""
        path = generate_socket_path(os.path.dirname(self.path))
        reader, writer = await asyncio.open_unix_connection(self.path, limit=MAX_FRAME_SIZE)
        writer.write(encode_line(ForkTemplate(path, settings, variables, module_names, is_spawner)))
        pid, names = self.pid, []
        try:
            while not isinstance(event := await _receive_event(reader, pid), TemplateReady):
                if isinstance(event, TemplateStarted):
                    pid = event.pid
                elif isinstance(event, ImportStarted):
                    names.append(event.module_name)
        except OSError as error:
            writer.close()
            if os.path.exists(path):
                os.unlink(path)
            if isinstance(error, TimeoutError):
                kill_process_group(pid)
            if names:
                raise TemplateImportError(names[-1]) from error
            raise
        imported_names = event.module_names.intersection(names)
        absent_names = frozenset(names) - imported_names
        return TemplateHandle(
            path, pid, reader, writer, event, imported_names, absent_names, settings, parent=self
        )


async def _receive_event(reader: asyncio.StreamReader, pid: int) -> TemplateEvent:
    with kill_if_paused(pid):
        line = await asyncio.wait_for(reader.readline(), TEMPLATE_IMPORT_TIMEOUT_S)
    if not line.endswith(b"\n"):
        raise ConnectionResetError(f"the template with {pid=} has exited or cannot fork")
    event: TemplateEvent = _decode_event(line)
    return event
