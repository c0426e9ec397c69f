# marks: slow
"""With one replica down, submissions of one literal wait 4 s, 32 s and then fail.

One follower is killed. A second process deletes each run that it has completed, so GC epochs
advance. A client submits runs with the same literal of 100 kB. None may take over 30 s.
With --control, each run has another literal.
"""

import itertools
import os
import signal
import subprocess
import sys
import time

import caravel

IS_CONTROL = "--control" in sys.argv
DURATION_S = 70
MAX_SUBMIT_DURATION_S = 30  # With the bug, a timer alone takes 32 s on any machine.


@caravel.task
def generate_bytes(index):
    return os.urandom(10_000)


@caravel.task
def get_length(data):
    return len(data)


def delete_runs_continuously(cluster_file):
    with caravel.connect(cluster_file) as client:
        while True:
            run = client.submit(generate_bytes.map(range(20)))
            run.wait()
            run.delete()


def main():
    if "--delete" in sys.argv:
        return delete_runs_continuously(sys.argv[-1])
    durations = []
    with caravel.LocalCluster(2, 2, 1, memory_limit=5e8) as cluster, cluster.connect() as client:
        follower = next(x for x in cluster.list_nodes() if x.role == "store" and not x.is_leader)
        os.kill(follower.pid, signal.SIGKILL)
        command = [sys.executable, __file__, "--delete", cluster.cluster_file]
        deleters = [subprocess.Popen(command) for _ in range(3)]
        try:
            literal, deadline = os.urandom(100_000), time.monotonic() + DURATION_S
            for _ in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count()):
                start_time = time.monotonic()
                try:
                    client.submit(get_length.bind(os.urandom(100_000) if IS_CONTROL else literal))
                except caravel.ClusterUnavailableError as error:
                    print(repr(error))
                durations.append(round(time.monotonic() - start_time, 1))
                if durations[-1] > MAX_SUBMIT_DURATION_S:
                    break
        finally:
            for process in deleters:
                process.kill()
                process.wait()
    print(
        f"expected no submit over {MAX_SUBMIT_DURATION_S} s, "
        f"got {sorted(durations)[-8:]} as the longest of {len(durations)}"
    )
    return int(max(durations) > MAX_SUBMIT_DURATION_S)


if __name__ == "__main__":
    sys.exit(main())
