"""The interface between Raft and the state that it replicates."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractAsyncContextManager
from pathlib import Path
from typing import NamedTuple, Protocol


class ExportedFile(NamedTuple):
    """A file that a snapshot transfer reads in place, so that the sender needs no disk space."""

    name: str
    size: int
    read_range: Callable[[int, int], Awaitable[bytes]]  # Takes an offset and a size.


class StateMachine(Protocol):
    """Deterministic replicated state. Every method is called on the event loop."""

    def apply_entry(self, index: int, payload: bytes) -> None:
        """Apply a committed payload. Every replica gets the same calls in the same order."""

    def apply_membership(self, nonces: dict[int, int], replica_count: int) -> None:
        """From now on, a blob needs receipts with `nonces` from a majority of `replica_count`.

        `nonces` is keyed by replica index. This call also follows each `load_snapshot`.
        """

    def find_published_addresses(self, payloads: list[bytes]) -> list[str] | None:
        """Return the shard's addresses in the shard map, as they would be after `payloads`."""

    async def wait_until_complete(self) -> None:
        """Return once this replica holds the blobs that the applied entries reference."""

    def save_snapshot(self, directory: Path) -> Awaitable[None]:
        """Capture the state during this call, and write it to `directory` in the background."""

    def export_files(self) -> AbstractAsyncContextManager[list[ExportedFile]]:
        """Return the state kept outside local snapshots. It is constant within the context."""

    async def verify_received_snapshot(self, directory: Path, accepts_loss: bool) -> None:
        """Repair `directory` from the current state, or raise CorruptStateError.

        With `accepts_loss`, drop the parts that cannot be repaired, if that suffices.
        """

    async def verify_exported_state(self) -> None:
        """Raise CorruptStateError if the state that `export_files` returns is corrupt."""

    def load_snapshot(self, directory: Path) -> None:
        """Replace the state, or raise CorruptStateError. Exported files may be moved away."""

    def reset(self, keeps_files: bool = False) -> None:
        """Discard all state derived from the log, before it is applied from its first entry.

        With `keeps_files`, this replica's log cannot rebuild the state, so its files are renamed.
        """

    def remove_kept_files(self) -> None:
        """Remove what `reset` has kept, to make room for a leader's snapshot."""

    def handle_leadership(self, is_leader: bool) -> None:
        """Start or stop serving. A serving leader has applied all prior terms."""
