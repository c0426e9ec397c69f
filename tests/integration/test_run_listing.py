import asyncio
import contextlib
import sqlite3

import caravel
from caravel.client import async_client
from caravel.client.formatting import format_duration
from caravel.client.options import SubmitOptions
from caravel.graph.compiler import compile_outputs
from tests.integration.client_tasks import add
from tests.support import wait_until


def test_pages_omit_no_run_with_an_equal_submission_time(monkeypatch):
    monkeypatch.setattr(async_client, "RUN_PAGE_SIZE", 3)
    graph = compile_outputs(add.bind(1, 2))

    async def submit_runs(cluster_file):
        async with caravel.connect_async(cluster_file) as client:
            runs = await asyncio.gather(
                *(client.submit_compiled(graph, SubmitOptions()) for _ in range(120))
            )
            await asyncio.gather(*(run.cancel() for run in runs[:80]))
            return sorted(run.id for run in runs)

    def count_written_runs(node):
        with contextlib.closing(sqlite3.connect(f"{node.directory}/history.sqlite")) as connection:
            return connection.execute("SELECT count(*) FROM runs").fetchone()[0]

    with (
        caravel.LocalCluster(workers=0, shards=2, replicas=1) as cluster,
        cluster.connect() as client,
    ):
        run_ids = asyncio.run(submit_runs(cluster.cluster_file))
        infos = client.list_runs(None)
        assert len({info.submitted_at for info in infos}) < len(run_ids)
        assert sorted(info.id for info in infos) == run_ids
        wait_until(lambda: sum(map(count_written_runs, cluster.list_nodes())) == 80)
        assert [info.id for info in client.list_runs(None)] == [info.id for info in infos]


def test_duration_is_not_negative_under_clock_skew():
    assert format_duration(-90.0) == "0.0 ms"
