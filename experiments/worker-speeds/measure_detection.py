"""Slow one worker in several ways, and time the verdict and the recovery. It needs two cores.

    benchmarks/isolated python experiments/worker-speeds/measure_detection.py [SCENARIO...]

`quota` needs a writable cgroup hierarchy of version 1. The last three scenarios must flag nobody.
"""

import argparse
import contextlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

import psutil

import caravel

sys.path.insert(0, str(Path(__file__).parents[2]))
from benchmarks.engines import add_engine_arguments
from benchmarks.engines.caravel_clusters import CappedCluster
from benchmarks.harness.hosts import TOKEN_BUCKET

LINK_MBIT, SLOW_MBIT, HOLD_S, TIMEOUT_S = 400, 80, 8, 20
NAME, NAMESPACE, ADDRESS = "worker-0", "worker3", "192.168.1.4"
SERVER = """
import socket, threading
def discard_data(peer):
    while peer.recv(1 << 20): pass
server = socket.create_server(("", 9999))
while True: threading.Thread(target=discard_data, args=(server.accept()[0],)).start()
"""
SENDER = """
import socket, sys, time
time.sleep(0.5)
peer = socket.create_connection((sys.argv[1], 9999))
while True: peer.sendall(bytes(1 << 20))
"""


@caravel.task
def exchange_tiles(*tiles, size, spin_s):
    end_time = time.thread_time() + spin_s
    while time.thread_time() < end_time:
        pass
    time.sleep(0.1)
    return bytes([len(tiles)]) * size


def submit_runs(address, settings):
    with caravel.connect(address) as client:
        while True:
            nodes = []
            for _ in range(4):
                inputs = [random.sample(nodes, min(len(nodes), 2)) for _ in range(12)]
                nodes = [exchange_tiles.bind(*items, **settings) for items in inputs]
            client.submit(caravel.task(len).map(nodes)).wait()


@contextlib.contextmanager
def stop_periodically(process, period_s, share):
    is_finished = threading.Event()

    def send_signals():
        while not is_finished.is_set():
            processes = [process, *process.children(recursive=True)]
            for number, part in (signal.SIGSTOP, share), (signal.SIGCONT, 1 - share):
                for item in processes:
                    with contextlib.suppress(psutil.NoSuchProcess):
                        item.send_signal(number)
                time.sleep(period_s * part)

    (thread := threading.Thread(target=send_signals)).start()
    yield
    is_finished.set()
    thread.join()


@contextlib.contextmanager
def limit_quota(process):
    (directory := Path(f"/sys/fs/cgroup/cpu/caravel-{random.getrandbits(32)}")).mkdir()
    try:
        (directory / "cpu.cfs_quota_us").write_text("30000")
        (directory / "cgroup.procs").write_text(str(process.pid))
        yield
    finally:
        (directory.parent / "cgroup.procs").write_text(str(process.pid))
        directory.rmdir()


@contextlib.contextmanager
def run_programs(*commands):
    processes = [subprocess.Popen(item, stderr=subprocess.DEVNULL) for item in commands]
    yield
    for process in processes:
        process.kill()
        process.wait()


@contextlib.contextmanager
def add_neighbor(process, workers):
    """The worker shares one core with the neighbor, and the other workers have another."""
    cores = sorted(os.sched_getaffinity(0))
    for item in workers:
        item.cpu_affinity([cores[item is process]])
    with run_programs(["taskset", "-c", str(cores[1]), sys.executable, "-c", "while True: pass"]):
        yield
    for item in workers:
        item.cpu_affinity(cores)


@contextlib.contextmanager
def limit_link(device):
    command = f"tc {device} {TOKEN_BUCKET} rate {{}}mbit"
    subprocess.run(command.format(SLOW_MBIT).split(), check=True)
    yield
    subprocess.run(command.format(LINK_MBIT).split(), check=True)


def fill_link():
    """Three foreign flows in each direction."""
    prefix, python = ["nsenter", f"--net=/run/netns/{NAMESPACE}"], ["nice", sys.executable, "-c"]
    senders = [[*python, SENDER, ADDRESS], [*prefix, *python, SENDER, "192.168.0.1"]]
    return run_programs([*python, SERVER], [*prefix, *python, SERVER], *senders * 3)


@contextlib.contextmanager
def use_dense_tiles(settings):
    settings["spin_s"] = 0.3
    yield
    settings["spin_s"] = 0.0


def main():
    parser = argparse.ArgumentParser()
    add_engine_arguments(parser, workers=6, slots=2)
    parser.add_argument("scenarios", nargs="*")
    parser.add_argument("--repeats", type=int, default=1)
    options = parser.parse_args()
    options.link_mbit = LINK_MBIT
    cluster, settings = CappedCluster(options), {"size": 4_000_000, "spin_s": 0.0}
    pids = [pid for pid, role in cluster.list_process_roles().items() if role == "worker"]
    workers = list(map(psutil.Process, pids))
    [process] = [item for item in workers if item.name().startswith(NAME)]
    scenarios = {
        "stop-500-of-1000-ms": lambda: stop_periodically(process, 1.0, 0.5),
        "stop-90-of-100-ms": lambda: stop_periodically(process, 0.1, 0.9),
        "stop-20-of-40-ms": lambda: stop_periodically(process, 0.04, 0.5),
        "quota": lambda: limit_quota(process),
        "neighbor": lambda: add_neighbor(process, workers),
        "uplink": lambda: limit_link(f"-n {NAMESPACE} qdisc replace dev eth0"),
        "downlink": lambda: limit_link(f"qdisc replace dev {NAMESPACE}"),
        "busy-link": fill_link,
        "dense-tiles": lambda: use_dense_tiles(settings),
        "none": contextlib.nullcontext,
    }
    threading.Thread(target=submit_runs, args=(cluster.address, settings), daemon=True).start()
    time.sleep(5)

    def wait_for_verdict(is_slow, timeout_s):
        """Return the time until that verdict, and the worker's speed."""
        start_time = time.monotonic()
        while True:
            speeds = {worker.name[: len(NAME)]: worker.speed for worker in cluster.list_workers()}
            speed, elapsed_s = speeds.pop(NAME), time.monotonic() - start_time
            blamed_names.update(name for name, item in speeds.items() if item.slow_resources)
            if bool(speed.slow_resources) == is_slow:
                return round(elapsed_s, 1), speed
            if elapsed_s > timeout_s:
                return None, speed
            time.sleep(0.1)

    for name in (options.scenarios or list(scenarios)) * options.repeats:
        blamed_names = set()
        time.sleep(random.uniform(1, 2))
        with scenarios[name]():
            detection_s, _ = wait_for_verdict(True, TIMEOUT_S)
            lapse_s, speed = wait_for_verdict(False, HOLD_S)
        recovery_s, _ = wait_for_verdict(False, TIMEOUT_S)
        print(f"{name}: {detection_s=} {lapse_s=} {recovery_s=} {blamed_names=}\n    {speed}")
        sys.stdout.flush()
    counters = cluster.read_counters()
    print({name: value for name, value in counters.items() if "probes" in name})
    cluster.close()
    os._exit(0)


if __name__ == "__main__":
    main()
