# case: fixed
# case: remaining known-issue: N547
"""A view misses a task's addition if it is a global, or its dict is a subclass or `vars(object)`.

With --control the view and a plain dict are both arguments.
"""

import collections
import sys
import types

from _support import IS_CONTROL, call_directly, exit_with_verdict, run_task, start_value_client

BANDS = {"red": 1}
NAMES = BANDS.keys()
ORDERED_BANDS = collections.OrderedDict(red=1)
ORDERED_NAMES = ORDERED_BANDS.keys()


def add_band(bands, names):
    (bands if isinstance(bands, dict) else vars(bands))["nir"] = 2
    return list(names)


def add_global_band(bands):
    return add_band(bands, NAMES)


def build_call(case):
    if case == "global-view":
        return add_global_band, BANDS
    if case == "global-ordered-view":
        return lambda bands: add_band(bands, ORDERED_NAMES), ORDERED_BANDS
    if case == "attribute-dict":
        return add_band, (scene := types.SimpleNamespace(red=1)), vars(scene)
    if case == "attributes":
        return add_band, (scene := types.SimpleNamespace(red=1)), vars(scene).keys()
    bands = {
        "defaultdict": collections.defaultdict(int, red=1),
        "ordered": collections.OrderedDict(red=1),
        "counter": collections.Counter(red=1),
        "control": {"red": 1},
    }[case]
    return add_band, bands, bands.keys()


names = ["global-view", "defaultdict", "ordered", "counter", "attributes"]
if IS_CONTROL:
    names = ["control"]
elif "remaining" in sys.argv:
    names = ["global-ordered-view", "attribute-dict"]
with start_value_client() as client:
    expected = {name: call_directly(*build_call(name)) for name in names}
    got = {name: run_task(client, *build_call(name)) for name in names}
exit_with_verdict(expected, got)
