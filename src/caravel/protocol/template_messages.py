"""Messages that select and build executor templates. Each is one line of JSON."""

import msgspec

from caravel.protocol.structs import FrozenRecord, Message, Record

Variables = tuple[tuple[bytes, bytes | None], ...]
"""Names and values of environment variables. None deletes a variable."""


class ExecutorSettings(FrozenRecord, frozen=True):
    """Executors with different settings share no template."""

    memory_share: int  # The worker's memory limit divided by its slots.
    cpu_count: int = 1
    installation_version: int = 0  # Changes when a package is installed or removed.
    # Their `CUDA_VISIBLE_DEVICES`. None on a worker without the resource `gpu`.
    gpu_devices: tuple[str, ...] | None = None
    package_directory: str = ""  # Its packages take precedence over the worker's own.


class SpawnerRequest(FrozenRecord, frozen=True):
    """From a worker to the fork server, which answers with a `SpawnerAddress`."""

    settings: ExecutorSettings
    module_names: tuple[str, ...] = ()
    lazy_module_names: tuple[str, ...] = ()  # Those that libraries imported during tasks.
    variables: Variables = ()
    owner: str = ""  # No other owner shares a template that has `variables`.
    requires_isolation: bool = False  # The names and `variables` are from an ordinary user.


class SpawnerAddress(FrozenRecord, frozen=True):
    path: str  # Each connection to this socket becomes an executor.


class ForkTemplate(Record):
    """From the fork server to a template, whose fork answers with `TemplateEvent`s."""

    path: str  # The socket on which the fork listens until this connection closes.
    settings: ExecutorSettings
    variables: Variables
    module_names: list[str]  # The fork may import only a prefix.
    is_spawner: bool


class TemplateStarted(Message):
    pid: int


class ImportStarted(Message):
    module_name: str


class TemplateReady(Message):
    module_names: frozenset[str]  # All that are loaded.
    variable_names: frozenset[bytes] | None  # Those that its own imports read. None means all.
    added_size: int  # Of its memory, over that of its parent.


TemplateEvent = TemplateStarted | ImportStarted | TemplateReady


def encode_line(message: msgspec.Struct) -> bytes:
    return msgspec.json.encode(message) + b"\n"
