"""`reuse=` takes the outputs of a local module in another directory, although tasks read `__file__`.

Two project directories have equal code and their own `region.txt`. Both are started from their
parent directory. The task computes another path, so no file has changed.
With --control, the module stores `__file__` in a global, which `reuse=` compares.
"""

import json
import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict, start_user_session

MODULE_SOURCE = """
from pathlib import Path

MODULE_PATH = __file__

def read_region():
    return Path({path_expression}).with_name("region.txt").read_text()
"""
SCRIPT_SOURCE = """
import json, sys
import caravel
import regions

with caravel.connect(sys.argv[1]) as client:
    run = client.submit(caravel.task(regions.read_region).bind(), reuse=sys.argv[2] or None)
    print(json.dumps([run.id, regions.read_region(), run.result()]))
"""

if __name__ == "__main__":
    module_source = MODULE_SOURCE.format(
        path_expression="MODULE_PATH" if IS_CONTROL else "__file__"
    )
    with start_user_session() as (cluster, _, directory):
        run_id = ""
        for region_name in ("north", "south"):
            (project_directory := directory / region_name).mkdir()
            (project_directory / "region.txt").write_text(region_name)
            (project_directory / "regions.py").write_text(module_source)
            (script_path := project_directory / "main.py").write_text(SCRIPT_SOURCE)
            command = [sys.executable, script_path, cluster.cluster_file, run_id]
            output = subprocess.run(command, check=True, stdout=subprocess.PIPE, timeout=90).stdout
            run_id, expected, got = json.loads(output)
    exit_with_verdict(expected, got)
