# requires: cc
"""`caravel delete --older-than 30d` deletes a run that finished seconds ago (OPS14, DUR10).

The command's clock is 40 days ahead, by a preloaded library. With --control it has no offset.
"""

import os
import subprocess
import sys

from _pipeline import start_pipeline_cluster, submit_pipeline
from _support import IS_CONTROL, report_outcome

PIPELINE = """
import caravel

def build_graph():
    return caravel.task(abs).bind(-1)
"""
OFFSET_S = 0 if IS_CONTROL else 40 * 86_400
CLOCK_SOURCE = f"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec *value) {{
    int result = syscall(SYS_clock_gettime, clock_id, value);
    if (clock_id == CLOCK_REALTIME) value->tv_sec += {OFFSET_S};
    return result;
}}
"""


def main():
    with start_pipeline_cluster(PIPELINE) as cluster:
        run_id = submit_pipeline(cluster, "build_graph")
        cluster.run_command("wait", run_id)
        command = ["cc", "-shared", "-fPIC", "-x", "c", "-o", cluster.root / "clock.so", "-"]
        subprocess.run(command, input=CLOCK_SOURCE, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(cluster.root / "clock.so")
        cluster.run_command("delete", "--older-than", "30d")
        del os.environ["LD_PRELOAD"]
        result = cluster.run_command("result", run_id, check=False)
    got = (result.stdout or result.stderr).strip()
    return report_outcome("1", got, got == "1")


if __name__ == "__main__":
    sys.exit(main())
