"""The call keys of a plan's tasks, with which `reuse` finds equal tasks of an earlier run."""

import itertools

from caravel.protocol.identifiers import BlobId
from caravel.protocol.plan import Plan, unpack_indices
from caravel.serialization.identity.calls import CallHasher


def compute_call_keys(
    plan: Plan, hasher: CallHasher, default_environment_id: BlobId | None = None
) -> list[bytes]:
    literal_blob_ids = [
        plan.literal_blob_ids[item] for item in unpack_indices(plan.literal_indices)
    ]
    return [
        hasher.compute_call_key(
            template.function_blob_id,
            template.environment_blob_id or default_environment_id,
            arguments,
            tuple(literal_blob_ids[start:stop]),
        )
        for template, arguments, (start, stop) in zip(
            map(plan.templates.__getitem__, unpack_indices(plan.template_indices)),
            list_arguments(plan),
            itertools.pairwise(unpack_indices(plan.literal_offsets)),
            strict=True,
        )
    ]


def list_arguments(plan: Plan) -> list[bytes]:
    offsets = unpack_indices(plan.argument_offsets)
    return [plan.arguments[start:stop] for start, stop in itertools.pairwise(offsets)]
