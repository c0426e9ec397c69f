"""A server with SO_REUSEPORT can now listen on a running replica's port, and gets its connections.

gRPC sets that option by default. With --control the server sets only SO_REUSEADDR.
"""

import select
import socket

from _support import IS_CONTROL, exit_with_verdict
from _users import start_multi_user_cluster


def count_diverted_connections(address):
    with socket.socket() as server:
        option = socket.SO_REUSEADDR if IS_CONTROL else socket.SO_REUSEPORT
        server.setsockopt(socket.SOL_SOCKET, option, 1)
        try:
            server.bind(address)
            server.listen()
        except OSError:
            return 0
        for _ in range(40):
            socket.create_connection(address).close()
        count = 0
        while select.select([server], [], [], 0.2)[0]:
            server.accept()[0].close()
            count += 1
        return count


def main():
    with start_multi_user_cluster(workers=1) as (cluster, _):
        from caravel.configuration.cluster_file import load_cluster_config

        host, port = load_cluster_config(cluster.cluster_file).shards[0][0].rsplit(":", 1)
        count = count_diverted_connections((host, int(port)))
    exit_with_verdict("the port is in use", f"{count} of 40 connections were diverted", count == 0)


if __name__ == "__main__":
    main()
