# shared-cluster: 1
"""A set of integers iterates in another order in a task, so it no longer matches its list.

`PYTHONHASHSEED` does not affect integers. The control uses a tuple.
"""

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

CODES = 80, 40, 10, 50
CLASSES = CODES if IS_CONTROL else set(CODES)
COLUMN_NAMES = [f"class_{code}" for code in CLASSES]


def count_pixels(pixels):
    counts = [pixels.count(code) for code in CLASSES]
    return sorted(zip(COLUMN_NAMES, counts, strict=True))


pixels = [80] * 8 + [40] * 4 + [10] + [50] * 5
expected = call_directly(count_pixels, pixels)
with start_value_client() as client:
    got = run_task(client, count_pixels, pixels)
exit_with_verdict(expected, got)
