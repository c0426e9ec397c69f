"""Functions shared by the tests."""

import asyncio
import time


def wait_until(condition, timeout_s=60.0, interval_s=0.02):
    """Return the first truthy value of `condition()`, or fail after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"condition is false after timeout_s={timeout_s}"
        time.sleep(interval_s)
    return value


async def wait_until_async(condition, timeout_s=60.0, interval_s=0.005):
    """The asyncio form of `wait_until`."""
    async with asyncio.timeout(timeout_s):
        while not (value := condition()):
            await asyncio.sleep(interval_s)
    return value
