"""An interrupted caller leaves no run whose ID it never received."""

import asyncio
import signal
import threading

import pytest

import caravel
from caravel.protocol.client_messages import RetryRun, SubmitRun, WatchRun
from caravel.store_client.connection import ShardConnection
from tests.integration.client_tasks import add
from tests.support import wait_until


@pytest.fixture(scope="module")
def cluster():
    with caravel.LocalCluster(workers=0) as local_cluster:
        yield local_cluster


@pytest.fixture(autouse=True)
def enable_keyboard_interrupt():
    """A shell's background job inherits an ignored SIGINT."""
    previous_handler = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, previous_handler)


def interrupt_after_send(monkeypatch, request_type, interrupt):
    """Call `interrupt` when a request of `request_type` is sent, and withhold the reply."""
    send_call = ShardConnection._send_call

    def send_and_interrupt(connection, call, request):
        send_call(connection, call, request)
        if call.send_count and isinstance(request.body, request_type):
            asyncio.get_running_loop().call_soon(setattr, call, "future", asyncio.Future())
            interrupt()

    monkeypatch.setattr(ShardConnection, "_send_call", send_and_interrupt)


def interrupt_main_thread():
    signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)


@pytest.mark.parametrize("key", [None, "key"])
@pytest.mark.parametrize(
    ("method_name", "request_type"),
    [("get", SubmitRun), ("get", WatchRun), ("submit_graph", SubmitRun)],
)
def test_interrupt_cancels_a_run_without_a_key(
    client, monkeypatch, request, method_name, request_type, key
):
    name = request.node.name
    options = {"name": name, "idempotency_key": key and name}
    interrupt_after_send(monkeypatch, request_type, interrupt_main_thread)
    with pytest.raises(KeyboardInterrupt):
        getattr(client, method_name)({"a": (abs, 1)}, "a", **options)
    [info] = wait_until(lambda: client.list_runs(name_prefix=name))
    assert info.status == ("pending" if key else "failed")


def test_interrupt_cancels_a_retry(client, monkeypatch):
    run = client.submit(add.bind(1, 2), name="retried")
    run.cancel()
    interrupt_after_send(monkeypatch, RetryRun, interrupt_main_thread)
    with pytest.raises(KeyboardInterrupt):
        run.retry()
    assert [info.status for info in client.list_runs(name_prefix="retried")] == ["failed"] * 2


def test_cancelled_coroutine_cancels_its_run(cluster, client, monkeypatch):
    async def cancel_submission():
        async with caravel.connect_async(cluster.cluster_file) as async_client:
            task = asyncio.create_task(async_client.submit(add.bind(1, 2), name="async"))
            interrupt_after_send(monkeypatch, SubmitRun, task.cancel)
            with pytest.raises(asyncio.CancelledError):
                await task

    asyncio.run(cancel_submission())
    assert [info.status for info in client.list_runs(name_prefix="async")] == ["failed"]
