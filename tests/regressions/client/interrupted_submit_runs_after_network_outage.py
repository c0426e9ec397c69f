# requires: root nft
"""API3: Ctrl-C during `submit` must cancel the new run.

The firewall of a new network namespace drops the client's packets, so `submit` blocks. After 14 s
the user presses Ctrl-C, and then the network recovers. The client stays open. New connections
recover first, as they usually do by TCP's retransmission backoff. With `--control` the outage lasts
3 s, so the client keeps its connection. Needs root.
"""

import os
import signal
import sys
import threading
import time

from _namespaces import allow_packets, drop_client_packets, enter_network_namespace
from _support import IS_CONTROL, report_outcome, start_cluster_with_client

import caravel

OUTAGE_DURATION_S = 3 if IS_CONTROL else 14
OBSERVATION_DURATION_S = 45


@caravel.task
def publish_map(path):
    time.sleep(2)
    path.touch()


def main():
    enter_network_namespace()
    signal.signal(signal.SIGINT, signal.default_int_handler)
    with start_cluster_with_client(workers=1, shards=1) as (_, client, directory):
        client.submit(publish_map.bind(directory / "first")).result(60)
        node = publish_map.bind(directory / "interrupted")
        drop_client_packets()
        threading.Timer(OUTAGE_DURATION_S, os.kill, (os.getpid(), signal.SIGINT)).start()
        try:
            client.submit(node, name="interrupted")
        except KeyboardInterrupt:
            allow_packets("new_connections")
        time.sleep(0 if IS_CONTROL else 6)
        allow_packets("old_connections")
        time.sleep(OBSERVATION_DURATION_S)
        infos = client.list_runs(name_prefix="interrupted")
        print([(info.status.value, info.is_cancelled) for info in infos])
        outcome = f"uncancelled_run_count={sum(not info.is_cancelled for info in infos)} has_file={(directory / 'interrupted').exists()}"
    return report_outcome("uncancelled_run_count=0 has_file=False", outcome)


if __name__ == "__main__":
    sys.exit(main())
