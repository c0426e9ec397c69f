"""Keeps the remainders of a run's outputs, and gives them to the specs of recomputations."""

from msgspec.structs import replace

from caravel.protocol import output_forms as limits
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.output_forms import Remainder
from caravel.protocol.structs import Record
from caravel.protocol.tasks import OutputReference, TaskOutput, TaskSpec

# A spec may use this share of the unused size, or more if fewer tasks remain.
_MAX_CONCURRENT_TASK_COUNT = 1024


class RemainderTable(Record):
    remainders: dict[bytes, Remainder] = {}  # By `_get_key`, so equal outputs have one entry.
    bases: dict[bytes, bytes] = {}  # By digest.
    template_bases: dict[int, bytes] = {}  # By template index, the digest of its first remainder.
    size: int = 0

    def copy(self) -> "RemainderTable":
        tables = self.remainders.copy(), self.bases.copy(), self.template_bases.copy()
        return RemainderTable(*tables, self.size)

    def can_add(self, remainder: Remainder, max_size: int) -> bool:
        """Only specs that are in use together, as those of a wide map, can reach `max_size`."""
        size = len(remainder.data)
        has_room = size <= limits.MIN_REMAINDER_SIZE_LIMIT or self.size + size <= max_size
        return has_room and (not remainder.base_digest or remainder.base_digest in self.bases)

    def add_remainder(
        self, output: OutputReference, remainder: Remainder, template_index: int, max_size: int
    ) -> int:
        """Return the added size."""
        if not self.can_add(remainder, max_size):
            return 0
        key, size, previous_size = _get_key(output), len(remainder.data), self.size
        may_be_base = not remainder.base_digest and size <= limits.MAX_REMAINDER_BASE_SIZE
        if may_be_base and template_index not in self.template_bases:
            self.template_bases[template_index] = self.add_base(remainder.data)
        if key not in self.remainders:
            self.remainders[key] = remainder
            self.size += size
        return self.size - previous_size

    def add_base(self, data: bytes) -> bytes:
        if (digest := compute_digest(data)) not in self.bases:
            self.bases[digest] = data
            self.size += len(data)
        return digest

    def find_remainder(self, output: OutputReference) -> tuple[Remainder | None, bytes]:
        """Return the remainder of `output` and its base."""
        remainder = self.remainders.get(_get_key(output))
        return remainder, self.bases.get(remainder.base_digest, b"") if remainder else b""

    def complete_spec(
        self, spec: TaskSpec, output: OutputReference | None, template_index: int, task_count: int
    ) -> None:
        """`output` is the committed one. `task_count` is that of the run's uncommitted tasks."""
        if not spec.is_durable:
            unused_size = limits.MAX_TOTAL_REMAINDER_SIZE - self.size
            size = unused_size // min(task_count + 1, _MAX_CONCURRENT_TASK_COUNT)
            size = min(size, limits.MAX_REMAINDER_SIZE)
            spec.max_remainder_size = max(size, limits.MIN_REMAINDER_SIZE_LIMIT)
            if base_digest := self.template_bases.get(template_index):
                spec.remainder_base = self.bases[base_digest]
        if output is not None:
            remainder, base = self.find_remainder(output)
            spec.committed_form = output.build_form(remainder)
            if remainder:
                spec.remainder_base = base


def _get_key(output: OutputReference) -> bytes:
    return output.value_digest or output.digest


def has_same_value(output: OutputReference, result: TaskOutput) -> bool:
    """The bytes below masks may differ. The reference then takes the digest of `result`."""
    is_masked = bool(output.value_digest)
    return result.digest == output.digest or (
        is_masked and result.value_digest == output.value_digest
    )


def replace_value(output: OutputReference, result: TaskOutput) -> OutputReference:
    """Return the reference of an unread `output` whose recomputation gave `result`."""
    return replace(
        output,
        digest=result.digest,
        size=result.size,
        has_globals=result.has_globals,
        # Replaying a log of 0.5.0 must keep the flag of the first commit.
        is_unverified=result.is_unverified if result.format_version else output.is_unverified,
        format_version=result.format_version,
        value_digest=result.value_digest,
        parts=result.parts,
    )
