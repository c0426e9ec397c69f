"""The order in which one fetch tries its sources, without I/O."""

from collections.abc import Callable

from caravel.protocol.identifiers import WorkerId
from caravel.protocol.limits import (
    MAX_FAILED_RELAY_COUNT,
    MAX_REDIRECT_COUNT,
    MIN_RELAYED_OBJECT_SIZE,
)
from caravel.protocol.tasks import OutputReference
from caravel.worker.data.download import Download, Outcome
from caravel.worker.data.objects import ObjectKey
from caravel.worker.data.wire import SILENCE_TIMEOUT_S, FetchRequest

# Short, because two workers may be each other's hint.
_HINT_WAIT_S = 0.02
_RELAY_WAIT_S = SILENCE_TIMEOUT_S / 2
# Allows for a stale pooled connection and two resets.
_MAX_INTERRUPTION_COUNT = 3


class SourceSelector:
    """Tries a relay, the holder and the hint. Only the holder's own failure excludes the holder."""

    __slots__ = (
        "_failed",
        "_hint",
        "_interruption_count",
        "_relay",
        "_worker_id",
        "attempt_count",
        "reference",
    )

    def __init__(
        self, worker_id: WorkerId, reference: OutputReference, hint: WorkerId | None
    ) -> None:
        self.reference = reference
        self.attempt_count = 0
        self._worker_id = worker_id
        self._hint = hint
        self._relay = hint if reference.size >= MIN_RELAYED_OBJECT_SIZE else None
        self._failed: list[WorkerId] = []
        self._interruption_count = 0

    def update_reference(self, reference: OutputReference) -> None:
        """Adopt `reference` if the output was restored since this fetch began."""
        if reference.generation > self.reference.generation:
            self.reference = reference
            self._failed = []
            self._interruption_count = 0

    def select_source(self, is_suspected: Callable[[WorkerId], bool]) -> WorkerId | None:
        relay, self._relay = self._relay, None
        for source in (relay, self.reference.holder, self._hint):
            if source is None or source == self._worker_id or source in self._failed:
                continue
            if not is_suspected(source):
                self.attempt_count += 1
                return source
            self._failed.append(source)
        return None

    def build_request(self, key: ObjectKey, source: WorkerId) -> FetchRequest:
        max_wait_s = _HINT_WAIT_S if self._is_speculative(source) else _RELAY_WAIT_S
        return FetchRequest(key, self._worker_id, self._failed, self._allows_relay(), max_wait_s)

    def record_outcome(self, download: Download) -> None:
        outcome = download.outcome
        if outcome is Outcome.REDIRECTED:
            self._relay = download.redirect_target
        elif self._is_speculative(download.source):
            pass  # The hint may join the tree later; reporting it would cost its parent a copy.
        elif (
            outcome is Outcome.INTERRUPTED
            and download.source in (self.reference.holder, self._hint)
            and self._interruption_count < _MAX_INTERRUPTION_COUNT
        ):
            self._interruption_count += 1
        elif outcome is not Outcome.ABORTED or not self._allows_relay():
            # A relay that aborted rejoins the tree, so it is not reported as failed.
            self._failed.append(download.source)

    def _is_speculative(self, source: WorkerId) -> bool:
        return self.attempt_count == 1 and source != self.reference.holder

    def _allows_relay(self) -> bool:
        return (
            self.attempt_count <= MAX_REDIRECT_COUNT and len(self._failed) < MAX_FAILED_RELAY_COUNT
        )
