"""How a worker's object store retains lineage copies, and lists its outputs."""

from caravel.protocol.limits import MIB
from caravel.protocol.recovery_messages import compute_fingerprint, unpack_fingerprints
from tests.data_support import RUN_ID, build_key, run_in_event_loop, start_nodes
from tests.support import wait_until_async


def list_stored_indices(node, references):
    fingerprints = set(unpack_fingerprints(node.store.list_fingerprints(RUN_ID)))
    return [
        item.task_index
        for item in references
        if compute_fingerprint(item.task_index, item.digest) in fingerprints
    ]


@run_in_event_loop
async def test_lineage_copy_outlasts_its_consumption_until_its_release(tmp_path):
    async with start_nodes(tmp_path, 2, memory_limit=16 * MIB) as (holder, peer):
        references = [await holder.add_output(index, MIB) for index in range(2)]
        for node in holder, peer:
            node.store.mark_lineage_copies(RUN_ID, references[:1], [])
        holder.store.mark_consumed(RUN_ID, [0, 1])
        peer.plane.fetcher.prefetch_outputs(RUN_ID, references[:1], 0.0)
        await wait_until_async(lambda: peer.store.get_object(build_key(references[0])))
        peer.store.unpin_objects(peer.store.pin_objects([build_key(references[0])]))
        for node in holder, peer:
            assert list_stored_indices(node, references) == [0]
        peer.store.mark_lineage_copies(RUN_ID, [], [0])
        assert not list_stored_indices(peer, references)


@run_in_event_loop
async def test_lineage_copies_take_a_bounded_share_and_cause_no_spill(tmp_path):
    async with start_nodes(tmp_path, 1, memory_limit=16 * MIB) as (node,):
        references = []
        for index in range(6):
            references.append(await node.add_output(index, MIB))
            node.store.mark_lineage_copies(RUN_ID, references[-1:], [])
            node.store.mark_consumed(RUN_ID, [index])
        assert list_stored_indices(node, references) == [2, 3, 4, 5]
        references.append(await node.add_output(6, 14 * MIB))
        assert not node.store.get_object(build_key(references[6])).is_spilled
