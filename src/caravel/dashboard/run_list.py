"""One page of the list of runs, merged from all shards that answer."""

import asyncio

import msgspec

from caravel.client.router import ShardRouter
from caravel.protocol.client_messages import ListRuns, RunInfo, RunStatus
from caravel.protocol.errors import ClusterUnavailableError, InvalidArgumentError
from caravel.protocol.pages import merge_run_pages

PAGE_RUN_COUNT = 100
MAX_SEARCH_LENGTH = 1000
# The store does not index cancellation, so a page is selected from up to this many failed runs.
SCANNED_FAILED_RUN_COUNT = 1000
LIST_TIMEOUT_S = 2.0
SEARCH_TIMEOUT_S = 15.0


class RunPage(msgspec.Struct):
    runs: list[RunInfo]
    next_cursor: str | None
    unavailable_shards: list[int]


async def read_run_page(router: ShardRouter, search: str, status: str, cursor: str) -> RunPage:
    """`status` is empty, a `RunStatus` or `cancelled`. `cursor` is empty or a `next_cursor`."""
    request = _build_request(search.strip(), status, cursor)
    shard_lists = await asyncio.gather(
        *(_list_shard_runs(router, index, request) for index in range(len(router.shards)))
    )
    unavailable_shards = [index for index, runs in enumerate(shard_lists) if runs is None]
    if len(unavailable_shards) == len(shard_lists):
        raise ClusterUnavailableError("no shard answers; check the replicas with `caravel nodes`")
    scanned_runs, is_cut_short = merge_run_pages([runs or [] for runs in shard_lists])
    page = RunPage([], None, unavailable_shards)
    # The request is for one more run than is used, which tells whether another page follows.
    for run in scanned_runs[: request.limit - 1]:
        if not status or run.is_cancelled == (status == "cancelled"):
            page.runs.append(msgspec.structs.replace(run, failure=None, functions=[]))
        is_last = run is scanned_runs[-1] and not is_cut_short
        page.next_cursor = None if is_last else f"{run.submitted_at}_{run.id}"
        if len(page.runs) == PAGE_RUN_COUNT:
            break
    return page


def _build_request(search: str, status: str, cursor: str) -> ListRuns:
    if len(search) > MAX_SEARCH_LENGTH or "\0" in search:
        raise InvalidArgumentError(
            f"search must have at most {MAX_SEARCH_LENGTH} characters, and no NUL"
        )
    request = ListRuns(PAGE_RUN_COUNT + 1, search=search)
    try:
        if status:
            request.status = RunStatus.FAILED if status == "cancelled" else RunStatus(status)
        if cursor:
            submitted_at, request.before_run_id = cursor.split("_")
            request.submitted_before = float(submitted_at)
    except ValueError:
        raise InvalidArgumentError(
            f"{status=!r:.40} or {cursor=!r:.80} is invalid; remove it from the URL"
        ) from None
    if request.status is RunStatus.FAILED:
        request.limit = SCANNED_FAILED_RUN_COUNT
    return request


async def _list_shard_runs(
    router: ShardRouter, shard_index: int, request: ListRuns
) -> list[RunInfo] | None:
    may_take_long = request.search and router.has_leader(shard_index)
    timeout_s = SEARCH_TIMEOUT_S if may_take_long else LIST_TIMEOUT_S
    try:
        runs: list[RunInfo] = await router.call(shard_index, request, list[RunInfo], timeout_s)
    except ClusterUnavailableError:
        return None
    return runs
