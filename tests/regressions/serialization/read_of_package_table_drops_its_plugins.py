# marks: slow
"""A read of a package's table removes its lazily added entries in the executor.

The program only prints the length of `PIL.Image.ID`. The control leaves that line out.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict

TIMEOUT_S = 90
PROGRAM = """
import io
import sys

from PIL import Image

import caravel
from _support import start_value_cluster

TIMEOUT_S = 90

Image.preinit()  # Registers the common formats, as the first Image.open does.
READ_STATEMENT


def convert_image():
    file = io.BytesIO()
    Image.new("L", (2, 2)).save(file, "TIFF")  # Registers the other formats, once per process.
    try:
        return Image.open(file).format
    except OSError as error:
        return type(error).__name__


def get_image_size():
    return Image.new("L", (2, 2)).size


functions = [convert_image, get_image_size] * 4
if sys.argv[1] == "direct":
    print([function() for function in functions])
else:
    with start_value_cluster(slot_count=1) as cluster, cluster.connect() as client:
        print([client.submit(caravel.task(item).bind()).result(TIMEOUT_S) for item in functions])
"""


def run_program(path, mode):
    command = [sys.executable, path, mode]
    output = subprocess.check_output(command, text=True, timeout=TIMEOUT_S)
    return output.splitlines()[-1]


with tempfile.TemporaryDirectory() as directory:
    statement = "" if IS_CONTROL else "print(len(Image.ID))"
    (path := Path(directory, "program.py")).write_text(PROGRAM.replace("READ_STATEMENT", statement))
    Path(directory, "_support.py").write_text(Path(__file__).with_name("_support.py").read_text())
    expected, got = run_program(path, "direct"), run_program(path, "cluster")
exit_with_verdict(expected, got)
