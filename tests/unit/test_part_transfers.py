"""Parts move as bundles over real sockets, and whatever fails there is fetched whole."""

import asyncio
import os

import msgspec
import pytest

from caravel.protocol.identifiers import compute_digest
from caravel.protocol.item_selections import ITEM, Selections
from caravel.protocol.limits import KIB, MIB
from caravel.protocol.output_parts import LIST_KIND, build_parts, list_bundle_parts
from caravel.protocol.tasks import OutputReference, TaskSpec
from caravel.worker.data import wire
from tests.data_support import RUN_ID, build_key, read_object, run_in_event_loop, start_nodes
from tests.run_driver import build_template
from tests.support import wait_until_async


async def add_outputs(node, count, part_size):
    """Return the references, and the second part of each."""
    references, second_parts = [], []
    for index in range(count):
        parts = [[os.urandom(part_size)] for _ in range(4)]
        segments, summary = build_parts(LIST_KIND, range(4), parts, False)
        data = b"".join(segments)
        digest, holder = compute_digest(data), node.worker_id
        references.append(
            OutputReference(index, digest, len(data), holder, 0, None, False, parts=summary)
        )
        second_parts += parts[1]
        await node.store.add_data(build_key(references[-1]), data)
    return references, second_parts


def start_fetch(node, references, key_id=1):
    """Return the spec, and a future of `(missing, error)`."""
    count, result = len(references), asyncio.get_running_loop().create_future()
    spec = TaskSpec(RUN_ID, count, 0, 0.0, build_template(), b"", [], references, False)
    selections = Selections(list(range(count)), [ITEM] * count, [key_id] * count)
    assert not node.plane.parts.fetch_inputs(spec, selections, 1.0, lambda *x: result.set_result(x))
    return spec, result


def read_parts(node, spec):
    parts = {}
    for key, indices in node.plane.parts.get_parts(spec).bundles.items():
        views = list_bundle_parts(memoryview(read_object(node.store, key)), len(indices))
        parts.update(zip(indices, map(bytes, views), strict=True))
    return [parts.get(index) for index in range(len(spec.inputs))]


def record_requests(node):
    requests, handle_messages = [], node.plane.sender.handle_messages

    def handle_and_record(reader, messages):
        requests.extend(item for item in messages if type(item) is wire.SelectParts)
        handle_messages(reader, messages)

    node.plane.sender.handle_messages = handle_and_record
    return requests


@pytest.mark.parametrize("uses_tls", [False, True])
@pytest.mark.parametrize(
    ("count", "part_size", "request_count"), [(50, 100, 1), (1100, 300, 2), (5, 5 * MIB, 2)]
)
@run_in_event_loop
async def test_parts_of_one_holder_arrive_together(
    tmp_path, uses_tls, count, part_size, request_count
):
    async with start_nodes(tmp_path, 2, uses_tls=uses_tls) as (holder, reader):
        references, expected = await add_outputs(holder, count, part_size)
        requests = record_requests(holder)
        spec, result = start_fetch(reader, references)
        assert await result == ([], None)
        assert read_parts(reader, spec) == expected
        assert len(requests) == request_count
        assert reader.counters.received_bytes < count * (part_size + 100)
        await wait_until_async(lambda: holder.store.count_objects() == count)
        reader.plane.parts.release_inputs(spec)
        assert not reader.store.count_objects()


@run_in_event_loop
async def test_damaged_part_is_reported_missing(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        references, expected = await add_outputs(holder, 3, 100 * KIB)
        holder.store.get_object(build_key(references[1])).content.map_view()[150 * KIB] ^= 1
        spec, result = start_fetch(reader, references)
        assert await result == ([references[1]], None)
        assert read_parts(reader, spec) == [expected[0], None, expected[2]]


@pytest.mark.parametrize(("key_id", "root_change"), [(4, 0), (1, 1)])
@run_in_event_loop
async def test_absent_key_or_another_root_fetches_the_whole_output(tmp_path, key_id, root_change):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        [reference], _ = await add_outputs(holder, 1, KIB)
        reference.parts = msgspec.structs.replace(
            reference.parts, root=reference.parts.root ^ root_change
        )
        spec, result = start_fetch(reader, [reference], key_id)
        assert await result == ([], None)
        assert reader.plane.parts.get_parts(spec).whole_positions == {0}
        assert reader.store.get_object(build_key(reference))


@run_in_event_loop
async def test_request_is_repeated_after_a_reset(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        references, expected = await add_outputs(holder, 3, 100 * KIB)
        handle_messages = holder.plane.sender.handle_messages

        def reset_connection(reader, messages):
            holder.plane.sender.handle_messages = handle_messages
            handle_messages(reader, messages)
            reader.link.handle_close(ConnectionResetError())

        holder.plane.sender.handle_messages = reset_connection
        spec, result = start_fetch(reader, references)
        assert await result == ([], None)
        assert read_parts(reader, spec) == expected
        await wait_until_async(lambda: holder.store.count_objects() == 3)


@run_in_event_loop
async def test_released_task_leaves_no_bundle(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        references, _ = await add_outputs(holder, 3, MIB)
        requests = record_requests(holder)
        spec, result = start_fetch(reader, references)
        reader.plane.parts.release_inputs(spec)
        other_spec, other_result = start_fetch(reader, references)
        await other_result
        reader.plane.parts.release_inputs(other_spec)
        await wait_until_async(lambda: holder.store.count_objects() == 3)
        assert (len(requests), reader.store.count_objects(), result.done()) == (2, 0, False)
