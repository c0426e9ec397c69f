"""Runs `benchmarks.fetch_traffic` with the variants that the first argument joins with `+`."""

import sys

from benchmarks import fetch_traffic
from caravel.transport import bulk_connector, congestion

variants = sys.argv.pop(1).split("+")
if "small-buffer" in variants:
    congestion._INITIAL_RECEIVE_SIZE = 1
if "default-timeout" in variants:
    congestion._MIN_RETRANSMISSION_TIMEOUT_US = 200_000
if "one-attempt" in variants:
    bulk_connector._MAX_ATTEMPT_COUNT = 1
fetch_traffic.main()
