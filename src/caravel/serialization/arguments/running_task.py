"""What `bind` and `submit` need to know when a task calls them."""

import dataclasses
from collections.abc import Sequence

from caravel.protocol.identifiers import RunId


@dataclasses.dataclass(slots=True)
class RunningTask:
    run_id: RunId | None = None  # None outside an executor.
    inputs: Sequence[object] = ()
    input_positions: dict[int, int] | None = None  # By `id`. Built on first use.

    def find_input_position(self, value: object) -> int | None:
        if self.input_positions is None:
            self.input_positions = {id(item): index for index, item in enumerate(self.inputs)}
        return self.input_positions.get(id(value))


running_task = RunningTask()
