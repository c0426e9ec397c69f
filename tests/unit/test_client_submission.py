import asyncio

import pytest

import caravel
from caravel.client.options import SubmitOptions
from caravel.client.submission import submit_compiled_graph
from caravel.graph.compiler import compile_outputs
from caravel.protocol.errors import StaleReceiptsError
from caravel.protocol.tasks import BlobReceipt
from caravel.transport.credentials import create_node_credentials


class ScriptedRouter:
    """Chooses a new shard each time, and answers submissions with `errors`, then with success."""

    def __init__(self, errors=(), leaderless_shards=()):
        self.client_id = b"client"
        self.credentials, self.shards = create_node_credentials(), [["host:1"]]
        self.blob_client = self
        self.errors = list(errors)
        self.leaderless_shards = leaderless_shards
        self.other_shards = []
        self.choice_count = 0
        self.upload_count = 0
        self.submissions = []

    async def choose_healthy_shard(self, task_count, deadline):
        self.choice_count += 1
        return self.choice_count

    async def find_other_shard(self, refusing_index, retry_after_s, deadline):
        return self.other_shards.pop() if self.other_shards else None

    async def wait_until_unavailable(self, shard_index):
        await asyncio.Event().wait()

    def has_leader(self, shard_index):
        return shard_index not in self.leaderless_shards

    async def upload_blobs(self, shard_index, blobs, timeout_s):
        self.upload_count += 1
        return [BlobReceipt(0, 0, gc_epoch=self.upload_count)]

    def change_literal_replicas(self):
        pass

    def list_read_tokens(self, blob_ids):
        return []

    async def call(self, shard_index, request, result_type, timeout_s):
        self.submissions.append((shard_index, request.run_id, request.receipts[0].gc_epoch))
        if self.errors:
            raise self.errors.pop(0)
        return request.run_id


def submit_graph(router, **options):
    graph = compile_outputs(caravel.task(len).bind(bytes(1 << 20)))
    return asyncio.run(submit_compiled_graph(router, graph, SubmitOptions(**options)))[0]


def test_shard_changes_before_the_first_send():
    router = ScriptedRouter(leaderless_shards=[1])
    run_id = submit_graph(router)
    assert router.submissions == [(2, run_id, 2)]


def test_refusals_keep_the_shard_and_renew_the_run_id():
    router = ScriptedRouter([caravel.ClusterOverloadedError("", 0.01), StaleReceiptsError()])
    run_id = submit_graph(router)
    shard_indices, run_ids, epochs = zip(*router.submissions, strict=True)
    assert (shard_indices, epochs) == ((1, 1, 1), (1, 1, 2))
    assert len(set(run_ids)) == 3 and run_ids[-1] == run_id


@pytest.mark.parametrize("key", [None, "key"])
def test_run_without_a_key_moves_to_another_shard_after_a_refusal(key):
    router = ScriptedRouter([caravel.ClusterOverloadedError("", 0.01)])
    router.other_shards.append(7)
    run_id = submit_graph(router, idempotency_key=key)
    assert router.submissions[1] == ((0, run_id, 1) if key else (7, run_id, 2))
    assert run_id.startswith("00" if key else "07")


@pytest.mark.parametrize(
    "error",
    [
        caravel.ClusterUnavailableError("may have been saved", run_id="01"),
        caravel.ClusterOverloadedError("full", retry_after_s=1000),
    ],
)
def test_unknown_outcome_or_late_retry_is_raised_without_a_resend(error):
    router = ScriptedRouter([error])
    with pytest.raises(caravel.CaravelError) as caught:
        submit_graph(router, timeout=60)
    assert caught.value is error
    assert len(router.submissions) == 1
