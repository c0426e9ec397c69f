"""After a cleanup of TMPDIR, healthy-looking workers fail every new client's run (DUR1, WRK11).

An age-based cleaner, such as systemd-tmpfiles, keeps sockets that are in use and removes old regular
files. The fork server's `pid` file is written once, and the workers never recover from its removal.
With --control the file stays.
"""

import time

from _fork_server import start_cluster
from _support import IS_CONTROL, exit_with_verdict, get_run_progress

import caravel


def main():
    with start_cluster() as (cluster, fork_server_directory):
        with cluster.connect() as client:
            assert client.submit(caravel.task(abs).bind(-1)).result(timeout=60) == 1
        if not IS_CONTROL:
            (fork_server_directory / "pid").unlink()
        time.sleep(11)  # Workers cache the address of a spawner for 10 s.
        with cluster.connect() as client:
            got = get_run_progress(client.submit(caravel.task(abs).bind(-2)), timeout_s=120)
        print("dead nodes:", [node.name for node in cluster.list_nodes() if not node.is_alive])
    exit_with_verdict(2, got)


if __name__ == "__main__":
    main()
