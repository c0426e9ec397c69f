# requires: root nft
"""DUR3: after `ClusterOverloadedError` nothing was saved, and no task executes.

The user's unfinished runs are at the admission limit. The firewall of a new network namespace drops
the client's packets for 12 s during a `submit`, which is refused on a new connection. Then the
other runs end, and the packets of the old connection arrive. With `--control` the outage lasts 3 s,
so the client keeps its connection. Needs root.
"""

import sys
import threading
import time

from _namespaces import allow_packets, drop_client_packets, enter_network_namespace
from _support import HANG_TIMEOUT_S, IS_CONTROL, report_outcome, start_cluster_with_client

import caravel

OUTAGE_DURATION_S = 3 if IS_CONTROL else 12
SUBMIT_TIMEOUT_S = 35
OBSERVATION_DURATION_S = 29  # TCP retransmits about 52 s after the start of the outage.
BACKLOG_RUN_COUNT = 10
BACKLOG_TASK_COUNT = 50_000  # Of each run. One user may hold 500,000 tasks of a shard.


@caravel.task
def publish_map(path):
    path.touch()


def main():
    enter_network_namespace()
    with start_cluster_with_client(workers=1, shards=1) as (_, client, directory):
        backlog = caravel.task(sum).bind(caravel.task(abs).map(range(BACKLOG_TASK_COUNT - 1)))
        backlog_runs = [
            client.submit(backlog, pool="offline", timeout=HANG_TIMEOUT_S)
            for _ in range(BACKLOG_RUN_COUNT)
        ]
        node = publish_map.bind(directory / "map")
        drop_client_packets()
        threading.Timer(OUTAGE_DURATION_S, allow_packets, ["new_connections"]).start()
        if IS_CONTROL:
            threading.Timer(OUTAGE_DURATION_S, allow_packets, ["old_connections"]).start()
        try:
            client.submit(node, name="refused", timeout=SUBMIT_TIMEOUT_S)
            return "the submission was not refused"
        except caravel.ClusterOverloadedError as error:
            print(f"ClusterOverloadedError: {error}")
        for run in backlog_runs:
            run.cancel()
        if not IS_CONTROL:
            allow_packets("old_connections")
        time.sleep(OBSERVATION_DURATION_S)
        statuses = [info.status.value for info in client.list_runs(name_prefix="refused")]
        outcome = f"{statuses=} has_file={(directory / 'map').exists()}"
    return report_outcome("statuses=[] has_file=False", outcome)


if __name__ == "__main__":
    sys.exit(main())
