"""A plan of an earlier release gives the bytes that it committed, which a restore requires."""

import enum
import lzma
import multiprocessing
import pickle
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import msgspec
import pytest

import caravel
from caravel.executor.functions import FunctionCache
from caravel.graph.compiler import CompiledGraph
from caravel.protocol.executor_messages import FunctionCode
from caravel.protocol.identifiers import compute_digest
from caravel.protocol.output_forms import CommittedForm
from caravel.protocol.plan import Plan, unpack_indices
from caravel.serialization.arguments.decoder import load_arguments
from caravel.serialization.outputs import reproduce_output
from caravel.serialization.values import deserialize_value

FIXTURE_PATH = Path(__file__).parents[1] / "fixtures" / "code-0.2.1.pickle.xz"
# The second output has an enum member, which Python 3.11.2 pickles by name. This is the digest
# that Caravel 0.2.1 commits for the same plan on Python 3.11.7, which pickles it by value.
ENUM_BY_VALUE_DIGEST = "3a8ed9321582d722dbea16005a38fd90"


pytestmark = pytest.mark.skipif(
    sys.version_info[:2] != (3, 11), reason="the plans have bytecode of Python 3.11"
)


def submit_plan(client, monkeypatch, plan, blobs):
    graph = CompiledGraph(msgspec.msgpack.decode(plan, type=Plan), blobs)
    monkeypatch.setattr(
        "caravel.graph.dask_adapter.collections.compile_submission",
        lambda outputs, *_: (graph, outputs),
    )
    return client.submit(None)


def compute_restored_digests(*arguments):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
        return pool.submit(restore_chain, *arguments).result(120)


def restore_chain(encoded_plan, blobs, digests):
    """Execute each task as an executor's restore does. A task reads the previous one's output."""
    plan = msgspec.msgpack.decode(encoded_plan, type=Plan)
    blobs, functions = blobs | plan.inline_blobs, FunctionCache(bytes)
    offsets, outputs = unpack_indices(plan.argument_offsets), []
    for index, template_index in enumerate(unpack_indices(plan.template_indices)):
        template = plan.templates[template_index]
        code = FunctionCode(
            blobs[template.function_blob_id], blobs[template.environment_blob_id], None
        )
        function = functions.prepare_function((template.function_blob_id, None), code, "run")
        inputs = list(map(deserialize_value, outputs[-1:]))
        literals = [memoryview(blobs[blob_id]) for blob_id in plan.literal_blob_ids]
        args, _ = load_arguments(
            plan.arguments[offsets[index] : offsets[index + 1]], inputs, literals
        )
        output = reproduce_output(function(*args), digests[index], CommittedForm(0))
        outputs.append(b"".join(output.segments))
    return [compute_digest(data).hex() for data in outputs]


def test_shipped_code_of_an_earlier_release_keeps_its_digests(client, monkeypatch):
    plan, blobs, result, digests = pickle.loads(lzma.decompress(FIXTURE_PATH.read_bytes()))
    if enum.Enum("Band", "RED").RED.__reduce_ex__(pickle.HIGHEST_PROTOCOL)[0] is not getattr:
        digests[1] = ENUM_BY_VALUE_DIGEST
    run = submit_plan(client, monkeypatch, plan, blobs)
    assert run.result(120) == result == [15, 3, 2, False, "fast"]
    first_digest, _, last_digest = (task.digest for task in run.list_tasks())
    assert [first_digest, last_digest] == digests[::2]
    # The second output has a function, whose earlier form only a restore gives.
    restored_digests = compute_restored_digests(plan, blobs, list(map(bytes.fromhex, digests)))
    assert restored_digests == digests


def test_earlier_run_finishes_unless_a_top_level_would_repeat_a_call(client, monkeypatch):
    path = FIXTURE_PATH.with_name("modules-0.3.0.pickle.xz")
    (pure_plan, effect_plan), digests = pickle.loads(lzma.decompress(path.read_bytes()))
    run = submit_plan(client, monkeypatch, *pure_plan)
    assert run.result(120) == ("Tile(size=8)", "tiles")
    assert [task.digest for task in run.list_tasks()] == digests
    run = submit_plan(client, monkeypatch, *effect_plan)
    with pytest.raises(caravel.RunFailedError, match=r"effects.py, where line 4 calls os.system"):
        run.result(120)
