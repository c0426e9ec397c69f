# requires: root nft
# marks: slow
"""One follower is cut off from its peers, and a client on a 10 Mbit/s link cannot submit.

A run with a literal of 2 MB is deleted during the partition, and then submitted again. The cut-off
follower still accepts uploads, with stale receipts. The client prefers the same two replicas at
each repeat, and cancels the upload to the third after 0.5 s.
`--control` also cuts that follower off from the client. Needs root and nft.
"""

import sys
import time

from _remote_machine import STORE_HOST, run_command, start_machines
from _support import HANG_TIMEOUT_S, IS_CONTROL, describe_call, report_outcome

import caravel

CLIENT_COUNT = 5  # Each prefers a random pair of replicas.


def submit_run(client, index):
    literal = bytes([index]) * 2_000_000
    return client.submit(caravel.task(len).bind(literal), timeout=HANG_TIMEOUT_S)


def submit_from_new_client(cluster_file, index):
    with caravel.connect(cluster_file) as client:
        print(describe_call(lambda: submit_run(client, int(index)).result(HANG_TIMEOUT_S)))


def main():
    with start_machines() as machines, caravel.connect(machines.cluster_file) as client:
        machines.start_worker("local")
        machines.limit_link_rate("10mbit")
        ports = machines.list_follower_ports()
        rule = f"tcp dport {ports[0]} drop"
        rule = rule if IS_CONTROL else f"ip saddr {STORE_HOST} {rule}"
        chain = f"chain input {{\ntype filter hook input priority 0;\n{rule}\n}}"
        run_command("nft", "-f", "-", input=f"table inet partition {{\n{chain}\n}}\n")
        for index in range(CLIENT_COUNT):
            run = submit_run(client, index)
            run.result(HANG_TIMEOUT_S)
            run.delete()
            time.sleep(2)
            command = [*machines.remote_prefix, sys.executable, __file__, "--submit"]
            outcome = run_command(*command, machines.cluster_file, index).strip()
            if outcome != "result=2000000":
                break
    return report_outcome("result=2000000", outcome)


if __name__ == "__main__":
    sys.exit(submit_from_new_client(*sys.argv[2:]) if "--submit" in sys.argv else main())
