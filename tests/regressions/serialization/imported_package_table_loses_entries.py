# marks: slow
"""An imported table of a package loses its lazily added entries in the executor.

A task reads `EXTENSION` after `from PIL.Image import EXTENSION`. The control has its own dict.
"""

import subprocess
import sys
import tempfile
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict

TIMEOUT_S = 90
PROGRAM = """
import sys

from PIL import Image

import caravel
from _support import start_value_cluster

TIMEOUT_S = 90

Image.preinit()  # Registers the common formats, as the first Image.open does.
IMPORT_STATEMENT


def is_supported_image():
    return ".jp2" in EXTENSION or ".jp2" in Image.registered_extensions()


def has_tiff_support():
    return ".tif" in EXTENSION or ".tif" in Image.registered_extensions()


functions = [is_supported_image, has_tiff_support, is_supported_image]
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
    statement = "EXTENSION = {}" if IS_CONTROL else "from PIL.Image import EXTENSION"
    (path := Path(directory, "program.py")).write_text(
        PROGRAM.replace("IMPORT_STATEMENT", statement)
    )
    Path(directory, "_support.py").write_text(Path(__file__).with_name("_support.py").read_text())
    expected, got = run_program(path, "direct"), run_program(path, "cluster")
exit_with_verdict(expected, got)
