"""The interface between Raft and the state that it replicates."""

from collections.abc import Awaitable
from pathlib import Path
from typing import Protocol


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

    async def export_files(self, directory: Path) -> None:
        """Add the state kept outside local snapshots to a snapshot that is about to be sent."""

    def load_snapshot(self, directory: Path) -> None:
        """Replace the state, or raise CorruptStateError. Exported files may be moved away."""

    def reset(self) -> None:
        """Discard all state derived from the log, before it is applied from its first entry."""

    def handle_leadership(self, is_leader: bool) -> None:
        """Start or stop serving. A serving leader is verified and has applied all prior terms."""
