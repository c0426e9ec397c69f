"""Says why the tasks of a run with `reuse` execute again. See journal/rerun-reasons.md."""

import collections
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from caravel.graph.identity.calls import CallHasher
from caravel.graph.identity.differences import (
    CodeComparison,
    CodeKey,
    Difference,
    find_argument_difference,
)
from caravel.protocol.client_messages import RerunReason
from caravel.protocol.identifiers import BlobId
from caravel.protocol.limits import MAX_NAME_LENGTH
from caravel.protocol.run_data_limits import MAX_RERUN_REASON_COUNT


class Call(NamedTuple):
    """A task of either run."""

    name: str
    code_key: CodeKey
    arguments: bytes
    literal_blob_ids: tuple[BlobId, ...]
    input_indices: Collection[int]
    key: bytes
    has_output: bool = False
    is_reseeded: bool = False  # It drew random numbers, and the new run has another seed.


class RerunAnalysis:
    """Compares each new task with the earlier task of the same name that is most like it."""

    def __init__(
        self,
        hasher: CallHasher,
        old_calls: Iterable[Call],
        new_calls: list[Call],
        unreadable_names: Mapping[str, Difference],
    ) -> None:
        """`unreadable_names` has the earlier functions that cannot be compared, with the reason."""
        self._hasher = hasher
        self._comparison = CodeComparison(hasher)
        self._new_calls = new_calls
        self._unreadable_names = unreadable_names
        self._calls_by_key = collections.defaultdict[bytes, list[Call]](list)
        # By name, the earlier calls that the new graph lacks. Each is compared with one new call.
        self._changed_calls = collections.defaultdict[str, list[Call]](list)
        self._first_calls: dict[str, Call] = {}
        new_keys = {call.key for call in new_calls}
        for call in old_calls:
            self._calls_by_key[call.key].append(call)
            self._first_calls.setdefault(call.name, call)
            if call.key not in new_keys:
                self._changed_calls[call.name].append(call)
        self._positions = collections.Counter[object]()

    def list_reasons(
        self, matched_indices: Collection[int], reused_indices: Collection[int]
    ) -> list[RerunReason]:
        reasons: dict[tuple[str, Difference], RerunReason] = {}
        for index, call in enumerate(self._new_calls):
            self._positions[call.key] += 1
            if index in reused_indices:
                continue
            if index in matched_indices:
                difference = Difference("not_durable")
            else:
                difference = self._find_difference(call, matched_indices)
            if (key := (call.name, difference)) not in reasons:
                name = ascii(difference.name)[1:-1][:MAX_NAME_LENGTH]
                reasons[key] = RerunReason(call.name, difference.kind, name, 0, index)
            reasons[key].task_count += 1
        return list(reasons.values())[:MAX_RERUN_REASON_COUNT]

    def _find_difference(self, call: Call, matched_indices: Collection[int]) -> Difference:
        if equal_calls := self._calls_by_key.get(call.key):
            for index in call.input_indices:
                if index not in matched_indices:
                    return Difference("input", self._new_calls[index].name)
            if self._positions[call.key] > len(equal_calls):
                return Difference("new")
            if any(item.is_reseeded for item in equal_calls):
                return Difference("context", "the random seed")
            has_outputs = all(item.has_output for item in equal_calls)
            return Difference("input" if has_outputs else "unfinished")
        if call.name not in self._first_calls:
            return self._unreadable_names.get(call.name, Difference("new"))
        changed_calls, position = self._changed_calls[call.name], self._positions[call.name]
        self._positions[call.name] += 1
        is_added = position >= len(changed_calls)
        old_call = self._first_calls[call.name] if is_added else changed_calls[position]
        if self._hash_code(old_call) != self._hash_code(call):
            return self._comparison.find_difference(old_call.code_key, call.code_key)
        if is_added:
            return Difference("new")
        return find_argument_difference(
            *(
                self._hasher.hash_arguments(x.arguments, x.literal_blob_ids)
                for x in (old_call, call)
            )
        )

    def _hash_code(self, call: Call) -> bytes:
        arguments = self._hasher.hash_arguments(call.arguments, call.literal_blob_ids)
        return self._hasher.hash_code(*call.code_key, arguments.code_names)
