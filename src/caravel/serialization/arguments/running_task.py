"""What `bind` and `submit` need to know when a task calls them."""

from collections.abc import Callable, Sequence
from typing import Any, Protocol

from caravel.protocol.identifiers import RunId
from caravel.protocol.output_forms import OUTPUT_FORMAT_VERSION
from caravel.serialization.context.record import ClientContext


class SelectedInputs(Protocol):
    """Of a task that takes items. Each method takes the index of a selection."""

    def compute_digest(self, index: int) -> bytes:
        """Return that of an output with the value that the task received."""

    def get_source(self, index: int) -> tuple[int, tuple[object, ...]]:
        """Return the position of its input, and its key unless it is the whole."""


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
        self.selected_inputs: SelectedInputs | None = None  # If set, `inputs` are its selections.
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

    def get_input_digest(self, position: int) -> bytes:
        if self.selected_inputs is None:
            return self.input_digests[position]
        return self.selected_inputs.compute_digest(position)


running_task = RunningTask()
