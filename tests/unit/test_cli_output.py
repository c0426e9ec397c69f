"""Standard output of the command line."""

import json
import os
import select
import signal
import subprocess
import sys

SCRIPT = """
from caravel.cli import main, output
main.run_command.command("print-range")(lambda: output.print_json(list(range(200_000))))
main.main()
"""


def test_unbuffered_output_survives_an_interrupted_write():
    command = [sys.executable, "-u", "-c", SCRIPT, "print-range"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        select.select([process.stdout], [], [])
        process.send_signal(signal.SIGSTOP)
        os.waitpid(process.pid, os.WUNTRACED)
        process.send_signal(signal.SIGCONT)
        assert len(json.load(process.stdout)) == 200_000


def test_misspelled_command_gets_a_suggestion():
    result = subprocess.run([sys.executable, "-m", "caravel", "statu"], capture_output=True)
    assert result.returncode == 2
    assert b"Did you mean 'status'?" in result.stderr
