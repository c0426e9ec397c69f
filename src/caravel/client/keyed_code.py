"""Refuses the repeat of an idempotency key if its run has other code, globals or variables.

The key's fingerprint omits those. They are compared with the stored run, in the form that `reuse`
compares, so the error can name the difference (journal/bugs/K30-key-omits-globals.md).
"""

import asyncio
import collections
import functools
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from caravel.client.async_run import AsyncRun
from caravel.client.deadline import Deadline
from caravel.client.router import ShardRouter
from caravel.client.stored_tasks import StoredTasks
from caravel.graph.call_keys import iterate_task_calls
from caravel.graph.compiler import CompiledGraph
from caravel.graph.identity.calls import CallHasher
from caravel.graph.identity.captured_literals import list_identifying_children
from caravel.graph.identity.differences import CodeKey, remove_script_name
from caravel.graph.identity.function_parts import PartDigests, hash_function_parts
from caravel.protocol.errors import (
    ClusterUnavailableError,
    IdempotencyKeyError,
    IncompatibleVersionError,
    RunNotFoundError,
)
from caravel.protocol.identifiers import BlobId, RunId
from caravel.protocol.plan import TaskTemplate
from caravel.protocol.run_data_limits import MAX_PAGE_TASK_COUNT
from caravel.serialization.context.record import ClientContext
from caravel.serialization.modules.stored_environment import decode_environment


class _Call(NamedTuple):
    name: str
    code_key: CodeKey
    arguments: bytes
    literal_blob_ids: tuple[BlobId, ...]


async def require_same_code(
    router: ShardRouter, run_id: RunId, key: str | None, graph: CompiledGraph, deadline: Deadline
) -> None:
    """`run_id` is the run of `key`, and has the fingerprint of `graph`."""
    source = StoredTasks(router, run_id, deadline)
    source.blobs |= graph.plan.inline_blobs | graph.stored_blobs
    try:
        info = await AsyncRun(router, run_id).get_info(deadline.remaining_s)
        old_calls = await _read_submitted_calls(source, info.task_count)
        new_calls = [_build_call(*item) for item in iterate_task_calls(graph.plan)]
        difference = (
            None if old_calls == new_calls else await _compare(source, old_calls, new_calls)
        )
    except RunNotFoundError:  # A deleted run has no result to return.
        return
    except IncompatibleVersionError:  # Its bytecode is of another Python version.
        return
    except ClusterUnavailableError as error:
        message = f"cannot compare run_id={run_id} of idempotency_key={key!r} with the graph"
        raise ClusterUnavailableError(f"{message}: {error}", run_id) from None
    if difference:
        raise IdempotencyKeyError(
            f"run_id={run_id} already has idempotency_key={key!r} and differs in {difference}; "
            "use another key to compute the new graph, or call get_run(run_id) to take that run. "
            "Create a value that differs at each start, such as a time, inside the task"
        )


def _build_call(template: TaskTemplate, arguments: bytes, blob_ids: Iterable[BlobId]) -> _Call:
    code_key = template.function_blob_id, template.environment_blob_id
    return _Call(template.name, code_key, arguments, tuple(blob_ids))


async def _read_submitted_calls(source: StoredTasks, task_count: int) -> list[_Call]:
    """The tasks of returned graphs follow those of the submission."""
    calls: list[_Call] = []
    for index in range(task_count):
        if index not in source.tasks:
            await source.read_tasks(range(index, min(index + MAX_PAGE_TASK_COUNT, task_count)))
        if (task := source.tasks[index]).parent_index is not None:
            break
        template = source.templates[task.template_index]
        calls.append(_build_call(template, task.arguments, task.literal_blob_ids))
    return calls


async def _compare(source: StoredTasks, old_calls: list[_Call], calls: list[_Call]) -> str | None:
    await source.read_blobs({blob_id for call in old_calls for blob_id in call.code_key})
    comparison = _RunComparison(source.blobs)
    while True:
        try:
            differences = comparison.iterate_differences(old_calls, calls)
            return await asyncio.to_thread(next, differences, None)
        except KeyError as error:  # It names a blob of small literals.
            if not await source.read_blobs(error.args[:1]):
                raise


class _RunComparison:
    def __init__(self, blobs: Mapping[BlobId, bytes]) -> None:
        self._blobs = blobs
        self._hasher = CallHasher(blobs)
        self._hash_parts = functools.cache(self._compute_parts)

    def _compute_parts(self, function_id: BlobId) -> dict[str, PartDigests]:
        stored, buffers = self._hasher.read_function(function_id)
        return hash_function_parts(stored.pickle, buffers, list_identifying_children)

    def iterate_differences(self, old_calls: list[_Call], new_calls: list[_Call]) -> Iterator[str]:
        environment_id = old_calls[0].code_key[1]
        if self._hasher.load_environment(environment_id) is None:
            return  # The key is of 0.5.0 or earlier, and stays bound to the fingerprint alone.
        code_keys = collections.defaultdict[str, list[CodeKey]](list)
        for call in reversed(old_calls):
            code_keys[call.name].append(call.code_key)
        pairs: dict[tuple[CodeKey, CodeKey, str], None] = {}
        for call in new_calls:
            # Dask fuses and names its tasks in hash order, but each has the globals of all.
            if keys := code_keys.get(call.name):
                pairs[keys.pop() if len(keys) > 1 else keys[0], call.code_key, call.name] = None
            else:
                pairs[old_calls[0].code_key, call.code_key, ""] = None
        for old_key, new_key, name in pairs:
            yield from self._compare_functions(old_key[0], new_key[0], name)
        for old_id, new_id in dict.fromkeys((old[1], new[1]) for old, new, _ in pairs):
            if old_id and new_id and old_id != new_id:
                yield from self._compare_environments(old_id, new_id)
        for label in sorted(self._collect_labels(old_calls) ^ self._collect_labels(new_calls)):
            yield f"the code of {label.partition(':')[0]}"

    def _compare_functions(self, old_id: BlobId, new_id: BlobId, task_name: str) -> Iterator[str]:
        """Without a `task_name` the functions are of different tasks, so only globals count."""
        if old_id == new_id:
            return
        old_parts, new_parts = self._hash_parts(old_id), self._hash_parts(new_id)
        common_names = old_parts.keys() & new_parts.keys()
        # A global precedes the function, whose part has no name.
        for name in sorted(common_names, key=lambda name: (not name, name)):
            label = remove_script_name(name) or task_name
            if label and old_parts[name].code != new_parts[name].code:
                yield f"the code of {label}"
            elif label and old_parts[name] != new_parts[name]:
                yield f"the global {label}" if name else f"a value that {label} holds"
        for name in sorted(old_parts.keys() ^ new_parts.keys()) if task_name else ():
            yield f"the global {remove_script_name(name)}"

    def _compare_environments(self, old_id: BlobId, new_id: BlobId) -> Iterator[str]:
        """A restart may be on another machine, so what describes the machine does not count."""
        old, new = self._hasher.load_environment(old_id), self._hasher.load_environment(new_id)
        assert old is not None and new is not None
        if [item.function for item in old.setups] != [item.function for item in new.setups]:
            yield "a setup function"
        contexts = (decode_environment(self._blobs[item]).context for item in (old_id, new_id))
        for name in _list_changed_variables(*contexts):
            yield f"the environment variable {os.fsdecode(name)}"
        for library_name, _ in sorted(
            {*old.context.library_options} ^ {*new.context.library_options}
        ):
            yield f"the options of {library_name}"

    def _collect_labels(self, calls: list[_Call]) -> set[str]:
        """Return the labels of the code in the arguments. See `PickleHasher.code_names`."""
        arguments = (self._hasher.hash_arguments(x.arguments, x.literal_blob_ids) for x in calls)
        name_sets = {item.code_names for item in arguments}
        return {name for names in name_sets for name in names if ":" in name}


def _list_changed_variables(old: ClientContext, new: ClientContext) -> list[bytes]:
    """A variable that one client had, but did not send, was not read by the code of its tasks."""
    unsent_names = {*(old.private_variable_names or ()), *(new.private_variable_names or ())}
    return sorted({name for name, _ in {*old.variables} ^ {*new.variables}} - unsent_names)
