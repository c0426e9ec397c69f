import asyncio
import subprocess
import sys

import pytest

import caravel

# The C exit handler stands for a library's slow destructor. The client's timers expire meanwhile.
SCRIPT = """
import atexit, ctypes, sys
atexit.register(lambda: print(client.submit(caravel.task(abs).bind(-1)).result()))
import caravel
client = caravel.connect(sys.argv[1])
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.sleep, ctypes.c_void_p(1), None)
"""


def test_unclosed_client_serves_exit_handlers_and_does_not_crash(cluster):
    command = [sys.executable, "-c", SCRIPT, cluster.cluster_file]
    process = subprocess.run(command, capture_output=True, text=True)
    assert (process.returncode, process.stdout, process.stderr) == (0, "1\n", "")


def test_async_client_refuses_a_second_event_loop(cluster):
    client = caravel.connect_async(cluster.cluster_file)
    with asyncio.Runner() as runner:
        runner.run(client.list_runs())
        with pytest.raises(caravel.CaravelError, match="another event loop"):
            asyncio.run(client.list_runs(timeout=1))
        runner.run(client.close())
