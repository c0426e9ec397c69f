"""A reader whose source has stalled reports it, and uses the alternatives, over real sockets."""

import pytest
from msgspec.structs import replace

from caravel.protocol.late_fetch_messages import FetchAlternatives
from caravel.protocol.limits import KIB, MIB
from tests.data_support import RUN_ID, build_key, read_object, run_in_event_loop, start_nodes
from tests.support import wait_until_async
from tests.unit.test_data_transfers import PartialSource


async def wait_for_report(reader, reference):
    reports = []
    reader.plane.fetcher.late_sources.report_fetch = reports.append
    result = reader.start_fetch([reference])
    await wait_until_async(lambda: reports)
    assert (reports[0].run_id, reports[0].task_indices) == (RUN_ID, [reference.task_index])
    return result


@pytest.mark.parametrize("size", [600 * KIB, 3 * MIB])  # The holder names no reader of these.
@run_in_event_loop
async def test_stalled_fetch_continues_from_another_reader(tmp_path, size):
    async with start_nodes(tmp_path, 3) as (holder, first_reader, reader):
        reference = await holder.add_output(0, size, reader_count=2)
        await first_reader.fetch_and_verify([reference])
        PartialSource(holder, reference, is_silent=False)
        result = await wait_for_report(reader, reference)
        reader.plane.fetcher.handle_alternatives(
            FetchAlternatives(RUN_ID, 0, reference.digest, [first_reader.worker_id], None)
        )
        assert await result == ([], None)
        assert reader.counters.second_source_bytes


@run_in_event_loop
async def test_abandoned_holder_makes_the_output_missing_once_no_reader_has_it(tmp_path):
    async with start_nodes(tmp_path, 3) as (holder, other, reader):
        reference = await holder.add_output(0, 3 * MIB)
        PartialSource(holder, reference, is_silent=False)
        result = await wait_for_report(reader, reference)
        message = FetchAlternatives(
            RUN_ID, 0, reference.digest, [other.worker_id], holder.worker_id
        )
        reader.plane.fetcher.handle_alternatives(message)
        assert reader.plane.fetcher.get_fetch(build_key(reference)).head.source == holder.worker_id
        reader.plane.fetcher.handle_alternatives(message)
        assert await result == ([reference], None)


@run_in_event_loop
async def test_stored_output_is_read_from_the_store_if_its_holder_stalls(tmp_path):
    async with start_nodes(tmp_path, 2) as (holder, reader):
        reference = replace(await holder.add_output(0, 3 * MIB), is_stored=True)
        data = read_object(holder.store, build_key(reference))
        reader.blob_reader.blobs[reference.get_blob_id(RUN_ID)] = data
        PartialSource(holder, reference, is_silent=False)
        await reader.fetch_and_verify([reference])
        assert reader.counters.store_read_bytes == reference.size
