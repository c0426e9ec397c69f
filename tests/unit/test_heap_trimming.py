import asyncio
import gc
import weakref

from caravel.system import heap_trimming
from tests.support import wait_until_async


def test_reference_cycle_is_freed_without_automatic_collection(monkeypatch):
    monkeypatch.setattr(heap_trimming, "_TRIM_INTERVAL_S", 0.001)

    async def wait_for_collection():
        def cycle_member():
            pass

        cycle_member.referent = cycle_member
        reference = weakref.ref(cycle_member)
        del cycle_member
        assert reference() is not None
        heap_trimming.trim_heap_periodically()
        await wait_until_async(lambda: reference() is None)

    gc.disable()
    try:
        asyncio.run(wait_for_collection())
    finally:
        gc.enable()
