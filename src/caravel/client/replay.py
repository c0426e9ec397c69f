"""Calls one task of a saved run in this process, with its stored code, arguments and inputs."""

import collections
import contextlib
import functools
import warnings
from collections.abc import Callable, Iterator
from typing import Any

from caravel.client.replay_environment import enter_environment
from caravel.client.stored_tasks import StoredTasks
from caravel.graph.returned_graphs import bind_result
from caravel.graph.run_outputs import get_output
from caravel.graph.sequential import run_sequential
from caravel.protocol.errors import GraphError, PermissionDeniedError, RunStateError
from caravel.protocol.identifiers import is_content_blob
from caravel.protocol.item_selections import read_selections
from caravel.protocol.literal_lists import decode_literal_list
from caravel.protocol.run_data_messages import TaskDefinition
from caravel.protocol.tasks import OutputReference
from caravel.serialization.arguments.decoder import load_arguments
from caravel.serialization.modules.stored_environment import EnvironmentSpec, decode_environment
from caravel.serialization.outputs import SerializedOutput, reproduce_output, serialize_output
from caravel.serialization.parts.loading import ItemLoader
from caravel.serialization.randomness.random_seeds import task_seeder
from caravel.serialization.shared_state import isolate_shared_state
from caravel.serialization.task_state.deferred_setups import run_setups_locally
from caravel.serialization.task_state.live_state import isolate_state
from caravel.serialization.task_state.private_function import PrivateFunction
from caravel.serialization.task_state.references import ReferenceCollector
from caravel.serialization.user_classes.class_scope import ClassScope
from caravel.serialization.user_classes.classes import active_classes
from caravel.serialization.user_classes.imported_classes import resolve_run_class
from caravel.serialization.user_classes.result_classes import serialize_classes
from caravel.serialization.values import deserialize_value, serialize_value


class TaskReplay:
    """`download_inputs` runs on the event loop, and `call_task` in the user's thread."""

    def __init__(self, stored: StoredTasks, task_index: int) -> None:
        self._stored = stored
        self._task_index = task_index
        self._executed_inputs: dict[int, list[int]] = {}  # Of the task and each lost ancestor.
        self._references: dict[int, OutputReference] = {}
        self._outputs: dict[int, bytes] = {}
        self._load_function = functools.cache(self._create_function)

    async def download_inputs(self) -> None:
        """Read the task's ancestors, back to the durable outputs from which its inputs derive."""
        stored, task_index = self._stored, self._task_index
        await stored.read_tasks([task_index])
        if is_content_blob(stored.tasks[task_index].arguments):
            raise PermissionDeniedError(
                f"only its owner and admins may read the code of run {stored.run_id}"
            )
        executed_indices, blob_ids = [task_index], {}
        while executed_indices:
            inputs = {index: stored.tasks[index].input_indices for index in executed_indices}
            self._executed_inputs |= inputs
            new_indices = [
                item for item in set().union(*inputs.values()) if item not in stored.tasks
            ]
            await stored.read_tasks(new_indices)
            executed_indices = []
            for input_index in new_indices:
                if (output := stored.tasks[input_index].output) is None:
                    raise RunStateError(
                        f"{task_index=} of run {stored.run_id} reads {input_index=}, which has no "
                        "output; replay that task, or wait for it"
                    )
                reference = self._references[input_index] = output.reference
                if reference.inline_data is not None:
                    self._outputs[input_index] = reference.inline_data
                elif reference.is_stored:
                    blob_ids[input_index] = reference.get_blob_id(stored.run_id)
                    stored.read_tokens[blob_ids[input_index]] = output.read_token
                else:
                    executed_indices.append(input_index)
        needed_ids = list(blob_ids.values())
        for task in map(stored.tasks.__getitem__, self._executed_inputs):
            template = stored.templates[task.template_index]
            needed_ids += [template.function_blob_id, *task.literal_blob_ids]
            needed_ids.append(template.environment_blob_id or b"")
            if template.literal_list_id:
                needed_ids += decode_literal_list(stored.blobs[template.literal_list_id])
        await stored.read_blobs(needed_ids)
        self._outputs |= {index: stored.blobs[blob_id] for index, blob_id in blob_ids.items()}

    def call_task(self) -> Any:
        reader_counts = collections.Counter(
            index for indices in self._executed_inputs.values() for index in indices
        )
        for task_index in self._sort_lost_ancestors():
            task = self._stored.tasks[task_index]
            self._outputs[task_index] = self._recompute_output(task)
            reader_counts.subtract(task.input_indices)
            for index in task.input_indices:
                if not reader_counts[index]:
                    del self._outputs[index]
        with self._enter_task(self._stored.tasks[self._task_index]) as call:
            if call.func is get_output:
                run_id, source_index = call.args
                raise RunStateError(
                    f"task_index={self._task_index} is an output of run {run_id}, and has no "
                    f"function to call; use replay_task({source_index}) of that run"
                )
            value = call()
            if (load_value := _detach_value(value)) is None:
                return value
        return load_value()

    def _sort_lost_ancestors(self) -> list[int]:
        """Return them depth first, so that few outputs are in memory at once."""
        sorted_indices: dict[int, None] = {}
        stack = [(self._task_index, False)]
        while stack:
            task_index, has_inputs = stack.pop()
            if has_inputs:
                sorted_indices[task_index] = None
            elif task_index in self._executed_inputs and task_index not in sorted_indices:
                stack.append((task_index, True))
                stack += [(index, False) for index in reversed(self._executed_inputs[task_index])]
        return list(sorted_indices)[:-1]

    def _recompute_output(self, task: TaskDefinition) -> bytes:
        with self._enter_task(task) as call:
            value, reference = call(), self._references[task.index]
            try:
                output, is_equal = _reproduce_value(value, reference)
            except GraphError:  # The task returned a graph, and this run reused its result.
                output, is_equal = _reproduce_value(run_sequential(bind_result(value)), reference)
        if not is_equal:
            name = self._stored.templates[task.template_index].name
            warnings.warn(
                f"recomputing {name} (task_index={task.index}) gave other bytes than in the run, "
                "so the replay has other inputs; give that function checkpoint=True",
                RuntimeWarning,
                stacklevel=4,
            )
        return b"".join(output.segments)

    @contextlib.contextmanager
    def _enter_task(self, task: TaskDefinition) -> Iterator[functools.partial[Any]]:
        blobs = self._stored.blobs
        function, environment = self._load_function(task.template_index)
        with isolate_state(), enter_environment(environment):
            run_setups_locally(environment.setups, function)
            function.import_modules()
            call = function.prepare_call()
            with ClassScope():
                inputs = _load_inputs(task, [self._outputs[index] for index in task.input_indices])
            literals = [memoryview(blobs[blob_id]) for blob_id in task.literal_blob_ids]
            positional, keywords = load_arguments(task.arguments, inputs, literals)
            with isolate_shared_state(), task_seeder.seed_temporarily(task.random_seed):
                yield functools.partial(call, *positional, **keywords)

    def _create_function(self, template_index: int) -> tuple[PrivateFunction, EnvironmentSpec]:
        blobs, template = self._stored.blobs, self._stored.templates[template_index]
        environment_id = template.environment_blob_id
        spec = decode_environment(blobs[environment_id]) if environment_id else EnvironmentSpec()
        function = PrivateFunction(blobs[template.function_blob_id])
        function.set_literals([blobs[blob_id] for blob_id in function.literal_blob_ids])
        return function, spec


def _load_inputs(task: TaskDefinition, sources: list[bytes]) -> list[Any]:
    if (selections := read_selections(task.arguments, len(sources))) is None:
        return list(map(deserialize_value, sources))
    values = {x: deserialize_value(sources[x]) for x in selections.list_whole_positions()}
    loader = ItemLoader(task.arguments, selections, task.random_seed)
    with isolate_shared_state(), task_seeder.seed_temporarily(task.random_seed):
        return loader.load_selections(values, {}, lambda x: memoryview(sources[x]), lambda _: False)


def _detach_value(value: object) -> Callable[[], Any] | None:
    """Return a function that loads `value` as a result, or None if it has none of the run's code.

    That code reads this process's globals, which have the run's values only during the task.
    """
    references = ReferenceCollector()
    try:
        serialize_value(value, references)
        if not references.has_code and all(isinstance(root, str) for root in references.roots):
            return None
        data = b"".join(serialize_value(value))
    except Exception:  # It has nodes, or the task failed at this step.
        return None
    definitions = serialize_classes(active_classes.values())

    def load_value() -> Any:
        with ClassScope(functools.partial(resolve_run_class, definitions)):
            return deserialize_value(data)

    return load_value


def _reproduce_value(value: object, reference: OutputReference) -> tuple[SerializedOutput, bool]:
    """The second item is whether `value` is the committed one."""
    output = reproduce_output(value, reference.digest, reference.build_form())
    return output or serialize_output(value), output is not None
