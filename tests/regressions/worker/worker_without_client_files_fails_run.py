# case: K42 known-issue: K42
# case: K58
# requires: root
"""K42 and K58: runs fail on a worker that lacks a mount, or the client's files.

With --control, that worker sees the same files as the client. Needs `unshare -rm`.
"""

import sys

from _cases import exit_with_lines, run_program
from _command_worker import start_worker
from _nodes import kill_node, list_nodes
from _support import IS_CONTROL, start_cluster_with_directory

MOUNT_PROGRAM = """
    import os, pathlib, time
    path = pathlib.Path({mount!r}, "scene.txt")
    path.write_text("pixels")
    (pid_directory := pathlib.Path("pids").resolve()).mkdir()
    deadline = time.time() + TIMEOUT_S / 2
    @caravel.task(retries=0)
    def read_scene(index):
        (pid_directory / str(os.getpid())).touch()
        time.sleep(0.3)
        # Otherwise one worker can finish all tasks while the other starts its executor.
        while len(os.listdir(pid_directory)) < 2 and time.time() < deadline:
            time.sleep(0.05)
        return len(path.read_text())
    got = get_call_outcome(lambda: sum(client.submit(read_scene.map(range(12))).result(TIMEOUT_S)))
    report_case("K42 one of two workers lacks the mount", 72, got)
"""
SPAWN_PROGRAM = """
    import multiprocessing, joblib, bands
    from concurrent.futures import ProcessPoolExecutor
    def run_joblib():
        return joblib.Parallel(2)(joblib.delayed(bands.scale_band)(index) for index in range(2))
    def run_spawn():
        context = multiprocessing.get_context("spawn")
        with ProcessPoolExecutor(1, mp_context=context) as pool:
            return pool.submit(bands.scale_band, 1).result()
    if __name__ == "__main__":
        compare_call("K58 joblib", client, run_joblib)
        compare_call("K58 spawn", client, run_spawn)
"""

with start_cluster_with_directory(slots=1) as (cluster, directory):
    (mount := directory / "mount").mkdir()
    (mount / "bands.py").write_text("def scale_band(value):\n    return 2 * value\n")
    with start_worker(cluster, directory / "worker", None if IS_CONTROL else mount):
        if "K58" in sys.argv:
            kill_node(cluster, list_nodes(cluster, "worker")[0])
            lines = run_program(cluster, mount, SPAWN_PROGRAM)
        else:
            lines = run_program(cluster, directory, MOUNT_PROGRAM.format(mount=str(mount)))
exit_with_lines(lines)
