"""A sliced call alternates with the event loop, and has the outcome of a direct call."""

import asyncio
import threading

import pytest

from caravel.protocol import time_slices
from caravel.protocol.time_slices import (
    SlicedCall,
    call_beside_loop,
    call_in_slices,
    iterate_in_slices,
    pause_if_due,
)
from tests.data_support import run_in_event_loop


@pytest.fixture(autouse=True)
def pause_at_every_opportunity(monkeypatch):
    monkeypatch.setattr(time_slices, "SLICE_DURATION_S", -1.0)


def append_items(items, count):
    for index in range(count):
        items.append(index)
        pause_if_due()
    return count


@run_in_event_loop
async def test_function_advances_by_one_slice_in_each_iteration_of_the_loop():
    items, lengths = [], []
    call = SlicedCall(append_items, items, 5)
    call.start()
    while not call.is_done:
        lengths.append(len(items))
        await asyncio.sleep(0)
    assert lengths == [0, 1, 2, 3, 4, 5]
    assert await call.wait() == 5


@run_in_event_loop
async def test_finish_completes_a_started_call_and_runs_its_callbacks_once():
    items, callback_lengths = [], []
    call = SlicedCall(append_items, items, 100)
    call.add_done_callback(lambda: callback_lengths.append(len(items)))
    call.start()
    await asyncio.sleep(0)
    assert call.finish() == 100
    await asyncio.sleep(0)
    assert callback_lengths == [100]


@run_in_event_loop
async def test_cancelled_caller_stops_the_function():
    items, has_ended = [], asyncio.Event()

    def append_forever():
        try:
            append_items(items, 10**9)
        finally:
            loop.call_soon_threadsafe(has_ended.set)

    loop = asyncio.get_running_loop()
    task = asyncio.create_task(call_in_slices(True, append_forever))
    while not items:
        await asyncio.sleep(0)
    task.cancel()
    await has_ended.wait()
    assert len(items) < 10


@run_in_event_loop
async def test_loop_runs_beside_a_blocking_call():
    event = threading.Event()
    task = asyncio.create_task(call_in_slices(True, call_beside_loop, event.wait))
    for _ in range(10):
        await asyncio.sleep(0)
    event.set()
    assert await task is True


@pytest.mark.parametrize("is_long", [False, True])
def test_outcome_is_that_of_a_direct_call(is_long):
    def divide_sum(divisor):
        return sum(iterate_in_slices(range(1000))) // divisor

    assert asyncio.run(call_in_slices(is_long, divide_sum, 2)) == 249_750
    with pytest.raises(ZeroDivisionError):
        asyncio.run(call_in_slices(is_long, divide_sum, 0))
