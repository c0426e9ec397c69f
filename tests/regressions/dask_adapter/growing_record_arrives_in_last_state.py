# marks: slow
"""After 1,000 yields, a generator's only record arrived in its last state, without an error.

It needs its state at each yield, or a refusal. The control yields it 900 times.
"""

import types

import dask
from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_client

YIELD_COUNT = 900 if IS_CONTROL else 1200


def accumulate_readings():
    station = types.SimpleNamespace(readings=[])
    for reading in range(YIELD_COUNT):
        station.readings.append(reading)
        yield station


def sum_running_maxima(stations, offset):
    return sum(max(station.readings) + offset for station in stations)


total = dask.delayed(sum_running_maxima)(dask.delayed(accumulate_readings)(), dask.delayed(abs)(0))
with start_value_client() as client:
    got = describe_outcome(total.compute, scheduler=client.get)
expected = total.compute(scheduler="sync")
exit_with_verdict(expected, got, got == expected or "after yielding it" in str(got))
