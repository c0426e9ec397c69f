"""With a full TMPDIR, a restart of the fork server ends every node of its launcher (WRK11, CLI11).

The fork server restarts when it is killed, and whenever a file system is mounted on the machine.
ENOSPC is injected with a link to /dev/full at the one path that the restart writes. A full tmpfs
gives the same result. With --control the fork server is killed while TMPDIR has free space.
"""

import os
import signal
import time

from _fork_server import start_cluster
from _support import IS_CONTROL, exit_with_verdict, get_run_progress

import caravel


def main():
    with start_cluster() as (cluster, fork_server_directory), cluster.connect() as client:
        assert client.submit(caravel.task(abs).bind(-1)).result(timeout=60) == 1
        nodes = cluster.list_nodes()
        link_path = fork_server_directory / "pid.new"
        if not IS_CONTROL:
            link_path.symlink_to("/dev/full")
        os.kill(int((fork_server_directory / "pid").read_text()), signal.SIGKILL)
        time.sleep(5)
        link_path.unlink(missing_ok=True)  # The disk has free space again.
        dead_names = [node.name for node in nodes if not os.path.exists(f"/proc/{node.pid}")]
        if not dead_names:
            with cluster.connect() as other_client:
                assert get_run_progress(other_client.submit(caravel.task(abs).bind(-2))) == 2
    exit_with_verdict("dead nodes: []", f"dead nodes: {dead_names}")


if __name__ == "__main__":
    main()
