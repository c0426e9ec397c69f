"""When a node's process started, and how its earlier processes ended. Times are Unix times."""

from caravel.protocol.structs import FrozenRecord

MAX_REPORTED_EXIT_COUNT = 5


class NodeExit(FrozenRecord, frozen=True):
    started_at: float
    exited_at: float
    exit_code: int  # Negative for a signal.

    def describe_cause(self) -> str:
        if self.exit_code < 0:
            return f"killed by signal {-self.exit_code}"
        return f"exited with exit_code={self.exit_code}"


class NodeLifetime(FrozenRecord, frozen=True):
    """The launcher gives it to each process, so it survives elections without a log entry."""

    started_at: float = 0.0
    restart_count: int = 0  # Since the launcher started.
    exits: tuple[NodeExit, ...] = ()  # The latest ones, oldest first.

    def add_restart(self, exited_at: float, exit_code: int, started_at: float) -> "NodeLifetime":
        exits = (*self.exits, NodeExit(self.started_at, exited_at, exit_code))
        return NodeLifetime(started_at, self.restart_count + 1, exits[-MAX_REPORTED_EXIT_COUNT:])
