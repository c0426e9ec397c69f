"""After `replay_task`, methods of that run's results read the globals of the reading script.

The reader lacks the pipeline's script. If it has a global of the same name, the method returns a
wrong number; otherwise it raises `NameError`. With --control, the reader replays no task.
"""

import subprocess
import sys

from _support import IS_CONTROL, exit_with_verdict, start_user_session

PIPELINE_SOURCE = """
import dataclasses, sys
import caravel

PIXEL_AREA_M2 = 900

@dataclasses.dataclass
class FloodExtent:
    wet_pixel_count: int

    def compute_area_m2(self):
        return self.wet_pixel_count * PIXEL_AREA_M2

@caravel.task
def measure_flood(wet_pixel_count):
    return FloodExtent(wet_pixel_count)

with caravel.connect(sys.argv[1]) as client:
    run = client.submit(measure_flood.bind(1000))
    run.wait()
    print(run.id)
"""
PIXEL_AREA_M2 = 100  # Unrelated to the pipeline's global.

if __name__ == "__main__":
    with start_user_session() as (cluster, _, directory), cluster.connect() as client:
        (script_path := directory / "pipeline.py").write_text(PIPELINE_SOURCE)
        command = [sys.executable, script_path, cluster.cluster_file]
        output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, timeout=90)
        run = client.get_run(output.stdout.strip())
        if not IS_CONTROL:
            run.replay_task(0)
        got = run.result(timeout=60).compute_area_m2()
    exit_with_verdict(900_000, got)
