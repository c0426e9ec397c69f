"""Runs `benchmarks.fetch_traffic` with the variants that the first argument joins with `+`."""

import sys

from benchmarks import fetch_traffic
from caravel.transport import bulk_connector, congestion
from caravel.transport.flow_control import link_budget
from caravel.worker.data import sender

for name in sys.argv.pop(1).split("+"):
    match name.split("="):
        case ["small-buffer"]:
            congestion._INITIAL_RECEIVE_SIZE = 1
        case ["default-timeout"]:
            congestion._MIN_RETRANSMISSION_TIMEOUT_US = 200_000
        case ["one-attempt"]:
            bulk_connector._MAX_ATTEMPT_COUNT = 1
        case ["latencies", count]:
            link_budget._LATENCY_COUNT = int(count)
        case ["small-frames"]:
            sender._FRAMES_PER_WINDOW = 1000
fetch_traffic.main()
