"""A replica accepts a membership change from the `admin` role, which only the client refuses.

`caravel shard grow` refuses an admin's file, so the script sends the same request with that file.
With --control it uses an ordinary user's file.
"""

import asyncio
import socket
import time

from _nodes import get_leader
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, run_command, start_multi_user_cluster

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.protocol.client_messages import ChangeMember
from caravel.protocol.membership import MemberChange
from caravel.store_client.probe import call_replica


def main():
    with start_multi_user_cluster() as (cluster, directory), socket.socket() as unused_socket:
        unused_socket.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{unused_socket.getsockname()[1]}"
        cluster_file = issue_user_file(
            cluster, directory, "carol", *[] if IS_CONTROL else ["--admin"]
        )
        credentials = load_cluster_config(cluster_file).credentials
        leader = get_leader(cluster)
        request = ChangeMember(0, MemberChange(3, address))
        try:
            asyncio.run(call_replica(leader.address, credentials, request, 5.0))
        except caravel.CaravelError as error:
            print(repr(error))
        time.sleep(2)
        is_member = address in run_command(cluster.cluster_file, "shard", "--json").stdout
    got = "the shard has the new member" if is_member else "the membership is unchanged"
    exit_with_verdict("the membership is unchanged", got, not is_member)


if __name__ == "__main__":
    main()
