"""Run a benchmark on a real cluster whose nodes are patched with variants from variants.py.

From the repository root:

    python experiments/scheduling-variants/run_variant.py fifo benchmarks.mix --workers 200 ...
"""

import argparse
import multiprocessing
import os
import socket
import subprocess
import sys
from pathlib import Path

import psutil
from central_dispatcher import run_dispatcher
from variants import VARIANTS


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("variants", help=f"joined by +, from: {', '.join(VARIANTS)}")
    parser.add_argument("benchmark", nargs=argparse.REMAINDER, help="a module and its arguments")
    options = parser.parse_args()
    paths = filter(None, [str(Path(__file__).parent), os.environ.get("PYTHONPATH")])
    os.environ.update(PYTHONPATH=os.pathsep.join(paths), SCHEDULING_VARIANTS=options.variants)
    dispatcher = None
    if "central" in options.variants:
        server_socket = socket.create_server(("127.0.0.1", 0))
        os.environ["CENTRAL_DISPATCHER_PORT"] = str(server_socket.getsockname()[1])
        dispatcher = multiprocessing.get_context("fork").Process(
            target=run_dispatcher, args=[server_socket], daemon=True
        )
        dispatcher.start()
    exit_code = subprocess.call([sys.executable, "-m", *options.benchmark])
    if dispatcher is not None:
        print(f"dispatcher_cpu_s: {sum(psutil.Process(dispatcher.pid).cpu_times()[:2]):.2f}")
    sys.exit(exit_code)


if __name__ == "__main__":
    main()
