"""Load a TLS cluster with shuffles and restarting peers, and attribute its workers' heaps.

Usage: python tls_growth.py NEW_DIRECTORY DURATION_S [--no-tls]
The script runs in each node too, as its `sitecustomize`, where SIGUSR2 appends a sample.
"""

import ctypes
import gc
import json
import os
import random
import signal
import ssl
import statistics
import subprocess
import sys
import time
from pathlib import Path

RECEIVE_BUFFER_SIZE = 256 * 1024
BIO_C_GET_BUF_MEM_PTR = 115
libc, openssl = ctypes.CDLL(None), ctypes.CDLL(ssl._ssl.__file__)


def measure_resident_size(address, size):
    pages = ctypes.create_string_buffer(size // 4096 + 1)
    libc.mincore(ctypes.c_void_p(address & -4096), ctypes.c_size_t(size), pages)
    return 4096 * sum(flag & 1 for flag in pages.raw)


def append_sample(*_):
    sizes = dict.fromkeys(["receive_buffers", "memory_bios", "largest_bio"], 0)
    connection_count = 0
    for item in gc.get_objects():
        if type(item).__name__ == "SSLProtocol":
            words = (ctypes.c_size_t * (type(item).__basicsize__ // 8)).from_address(id(item))[:]
            address = words[words.index(RECEIVE_BUFFER_SIZE) - 1]
            sizes["receive_buffers"] += measure_resident_size(address, RECEIVE_BUFFER_SIZE)
            connection_count += 1
        elif type(item) is ssl.MemoryBIO:
            buffer = ctypes.POINTER(ctypes.c_size_t)()  # To a length, an address and a capacity.
            bio = ctypes.c_void_p.from_address(id(item) + object.__basicsize__)
            openssl.BIO_ctrl(bio, BIO_C_GET_BUF_MEM_PTR, ctypes.c_long(0), ctypes.byref(buffer))
            sizes["memory_bios"] += measure_resident_size(buffer[1], buffer[2])
            sizes["largest_bio"] = max(sizes["largest_bio"], buffer[2])
    _, resident_count, shared_count, *_ = map(int, Path("/proc/self/statm").read_text().split())
    sizes["heap"] = (resident_count - shared_count) * 4096
    sizes["rest"] = sizes["heap"] - sizes["receive_buffers"] - sizes["memory_bios"]
    row = {name: size / 2**20 for name, size in sizes.items()}
    row |= {"connections": connection_count, "python_blocks": sys.getallocatedblocks()}
    with open(os.environ["HEAP_REPORT"], "a") as report_file:
        print(json.dumps(row), file=report_file)


def run_load(directory, duration_s, tls_option="--tls"):
    import psutil

    import caravel

    directory.mkdir()
    (directory / "sitecustomize.py").write_text(Path(__file__).read_text())
    report_path, cluster_file = directory / "heap.jsonl", directory / "data" / "cluster.toml"
    os.environ.update(
        PYTHONPATH=str(directory), HEAP_REPORT=str(report_path), CARAVEL_CLUSTER=str(cluster_file)
    )

    def start_command(text):
        command = [sys.executable, "-m", "caravel", *text.split()]
        return psutil.Popen(command, stdout=subprocess.DEVNULL)

    start_command(f"init {tls_option} --shard 127.0.0.1:{random.randrange(7000, 9000)}").wait()
    store = start_command("store --shard 0 --replica 0")
    workers = start_command("worker --name steady --count 10 --slots 2 --memory-limit 256MiB")
    create_bytes = caravel.task(lambda size, *_: time.sleep(0.01) or bytes(size))
    start_time, run_count = time.monotonic(), 0
    with caravel.connect() as client:
        while time.monotonic() - start_time < duration_s:
            for _ in range(10):
                peers = start_command("worker --name restarted --count 4 --slots 2")
                deadline = time.monotonic() + 4
                while time.monotonic() < deadline:
                    layer = []
                    for _ in range(3):
                        sizes = [int(10 ** random.uniform(4, 6.3)) for _ in range(30)]
                        inputs = [layer and random.sample(layer, 2) for _ in sizes]
                        layer = list(map(create_bytes.bind, sizes, inputs))
                    run = client.submit(create_bytes.bind(sizes[0], *layer))
                    run.result()
                    run.delete()
                    run_count += 1
                peers.terminate()
                peers.wait()
            time.sleep(11)  # Includes one `malloc_trim`.
            report_path.write_text("")
            for process in workers.children(recursive=True):
                if process.name().startswith("steady"):
                    process.send_signal(signal.SIGUSR2)
            time.sleep(1)
            rows = list(map(json.loads, report_path.read_text().splitlines()))
            means = {name: round(statistics.mean(row[name] for row in rows), 1) for name in rows[0]}
            print(round(time.monotonic() - start_time), run_count, means, flush=True)
    for process in (workers, store):
        process.terminate()
        process.wait()


if __name__ == "__main__":
    run_load(Path(sys.argv[1]).absolute(), float(sys.argv[2]), *sys.argv[3:])
elif "caravel.cluster.launcher_process" in sys.orig_argv:
    signal.signal(signal.SIGUSR2, append_sample)
