# shared-cluster: 2
"""A `datetime` argument whose `tzinfo` has a class of the script fails its run (VAL1).

With --control the same value is inside a list.
"""

import datetime

from _support import IS_CONTROL, describe_outcome, exit_with_verdict, start_value_cluster

import caravel

TIMEOUT_S = 90


class SolarTime(datetime.tzinfo):
    def utcoffset(self, time):
        return datetime.timedelta(minutes=52)

    def dst(self, time):
        return None


@caravel.task
def format_time(value):
    return (value[0] if IS_CONTROL else value).isoformat()


if __name__ == "__main__":
    time = datetime.datetime(2026, 6, 1, tzinfo=SolarTime())
    argument = [time] if IS_CONTROL else time
    with start_value_cluster() as cluster, cluster.connect() as client:
        got = describe_outcome(lambda: client.submit(format_time.bind(argument)).result(TIMEOUT_S))
    exit_with_verdict(format_time(argument), got)
