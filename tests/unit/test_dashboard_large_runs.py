"""The dashboard lists no tasks of a run that is too large for its timeline."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

from caravel.dashboard.api import DashboardApi
from caravel.dashboard.timeline import MAX_TIMELINE_TASK_COUNT


def test_timeline_of_a_large_run_names_the_alternative():
    info = Mock(task_count=MAX_TIMELINE_TASK_COUNT + 1)
    api = Mock(_find_run=AsyncMock(return_value=Mock(get_info=AsyncMock(return_value=info))))
    timeline = json.loads(asyncio.run(DashboardApi.get_timeline(api, Mock())).body)
    assert not timeline["executions"] and "explain_time" in timeline["findings"][0]
