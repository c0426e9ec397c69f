import asyncio
from unittest.mock import AsyncMock, Mock

from caravel.dashboard import task_calls
from caravel.protocol.client_messages import CallPage, TaskCall
from caravel.protocol.identifiers import generate_run_id


def test_call_of_an_ancestor_is_not_shown_as_the_own_call_of_a_merge(monkeypatch):
    monkeypatch.setattr(task_calls, "preview_calls", lambda _: {0: TaskCall(0, "load", "'a.tif'")})
    router = Mock(call=AsyncMock(return_value=CallPage(traced_indices=[[0], [1, 0]])))
    rows = [{"index": 0, "name": "load"}, {"index": 1, "name": "merge"}]
    asyncio.run(task_calls.add_task_calls(router, generate_run_id(0), rows, 1.0))
    assert [row["calls"] for row in rows] == [["load('a.tif')"], ["merge(...)", "load('a.tif')"]]
