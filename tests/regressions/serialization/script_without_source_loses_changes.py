"""`python - < script` and `python -m cProfile script` lose changes that `python script` sends.

The control runs `python script` both times.
"""

import ast
import pathlib
import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict, start_value_client

SCRIPT = """
import json, mimetypes, os, subprocess, sys
import caravel
json.JSONEncoder.item_separator = ","
mimetypes.add_type("image/x-cog", ".cog")
os.environ["TILE_MODE"] = "fast"

def read_settings():
    mode = subprocess.getoutput("printenv TILE_MODE")
    return json.dumps([1, 2], sort_keys=True), mimetypes.guess_type("a.cog")[0], mode

if sys.argv[1] == "direct":
    print(read_settings())
else:
    print(caravel.connect(sys.argv[1]).submit(caravel.task(read_settings).bind()).result())
"""


def run_script(arguments, target):
    command = [sys.executable, *arguments, target]
    return ast.literal_eval(subprocess.check_output(command, input=SCRIPT, text=True))


commands = [["-"], ["-m", "cProfile", "-o", "profile.out", "job.py"]]
if IS_CONTROL:
    commands = [["job.py"]] * 2
with start_value_client():
    pathlib.Path("job.py").write_text(SCRIPT)
    expected = [run_script(arguments, "direct") for arguments in commands]
    got = [run_script(arguments, "../cluster/cluster.toml") for arguments in commands]
exit_with_verdict(expected, got)
