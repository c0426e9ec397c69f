"""What `bind` and `submit` need to know when a task calls them."""

from collections.abc import Callable, Sequence
from typing import Any

from caravel.protocol.identifiers import RunId
from caravel.protocol.output_forms import OUTPUT_FORMAT_VERSION
from caravel.serialization.context.record import ClientContext


class RunningTask:
    """Outside an executor, every field keeps its initial value."""

    def __init__(self) -> None:
        self.run_id: RunId | None = None
        self.capture_context: Callable[[], ClientContext] | None = None
        self.read_settings: Callable[..., dict[Any, Any]] = lambda **_: {}  # See `TaskSettings`.
        self.count_accesses: Callable[[], dict[Any, int]] = dict
        self.format_version = OUTPUT_FORMAT_VERSION  # Of its outputs, and of what it binds.
        self.inputs: Sequence[object] = ()
        self.input_digests: Sequence[bytes] = ()  # Empty for an inline input.
        self.input_positions: dict[int, int] | None = None  # By `id`. Built on first use.
        self.defined_classes: dict[str, type] = {}  # Those that it has bound, by token.

    def find_input_position(self, value: object) -> int | None:
        if self.input_positions is None:
            self.input_positions = {
                id(item): index
                for index, item in enumerate(self.inputs)
                if self.input_digests[index]
            }
        return self.input_positions.get(id(value))


running_task = RunningTask()
