"""The call keys of a plan's tasks, with which `reuse` finds equal tasks of an earlier run."""

import itertools
from collections.abc import Iterator

from caravel.graph.identity.calls import CallHasher
from caravel.protocol.identifiers import BlobId
from caravel.protocol.plan import Plan, TaskTemplate, unpack_indices


def compute_call_keys(
    plan: Plan, hasher: CallHasher, default_environment_id: BlobId | None = None
) -> list[bytes]:
    return [
        hasher.compute_call_key(
            template.function_blob_id, template.environment_blob_id or default_environment_id, *call
        )
        for template, *call in iterate_task_calls(plan)
    ]


def iterate_task_calls(plan: Plan) -> Iterator[tuple[TaskTemplate, bytes, tuple[BlobId, ...]]]:
    """Yield the template, the arguments and the literals of each task."""
    blob_ids = tuple(map(plan.literal_blob_ids.__getitem__, unpack_indices(plan.literal_indices)))
    literal_ranges = itertools.pairwise(unpack_indices(plan.literal_offsets))
    return zip(
        map(plan.templates.__getitem__, unpack_indices(plan.template_indices)),
        list_arguments(plan),
        (blob_ids[start:stop] for start, stop in literal_ranges),
        strict=True,
    )


def list_arguments(plan: Plan) -> list[bytes]:
    offsets = unpack_indices(plan.argument_offsets)
    return [plan.arguments[start:stop] for start, stop in itertools.pairwise(offsets)]
