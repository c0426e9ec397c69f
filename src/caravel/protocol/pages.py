"""Replies that are limited in bytes. A page ends with the item that reaches `MAX_PAGE_SIZE`."""

from collections.abc import Iterable
from typing import TypeVar

import msgspec

from caravel.protocol.client_messages import RunInfo
from caravel.protocol.run_data_limits import MAX_PAGE_SIZE

ItemT = TypeVar("ItemT")


def take_page(items: Iterable[ItemT]) -> list[ItemT]:
    page, page_size = [], 0
    for item in items:
        page.append(item)
        if (page_size := page_size + len(msgspec.msgpack.encode(item))) >= MAX_PAGE_SIZE:
            break
    return page


def is_page_full(page: Iterable[object]) -> bool:
    """Return whether further items may follow the result of `take_page`."""
    return sum(len(msgspec.msgpack.encode(item)) for item in page) >= MAX_PAGE_SIZE


def merge_run_pages(pages: list[list[RunInfo]]) -> tuple[list[RunInfo], bool]:
    """Return the shards' runs, newest first, and whether a full page has cut that list short."""
    # Beyond the end of a full page, the list would lack that shard's runs.
    end_keys = [_get_sort_key(page[-1]) for page in pages if is_page_full(page)]
    runs = sorted((run for page in pages for run in page), key=_get_sort_key, reverse=True)
    if end_keys:
        runs = [run for run in runs if _get_sort_key(run) >= max(end_keys)]
    return runs, bool(end_keys)


def _get_sort_key(run: RunInfo) -> tuple[float, str]:
    return run.submitted_at, run.id
