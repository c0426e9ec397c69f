"""Run `benchmarks.mix` on copies of the package that each lack one placement rule.

Usage: python remove_rules.py SEED,SEED,... all|VARIANT,VARIANT,... MIX_OPTION...
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

WORKER = "worker/scheduling/"
HINTS = "store/leader/hints/"
# Name: the file, a text in it, and its replacement.
VARIANTS = {
    "default": None,
    "no-moves": (WORKER + "placement.py", "return MoveRequest(", "return None and ("),
    "no-start-delay": (WORKER + "policy.py", "START_DELAY_FACTOR = 3", "START_DELAY_FACTOR = 0"),
    "no-overdue": (WORKER + "placement.py", "task.start_due_at = now + wait_s", "pass"),
    "no-link-weight": (WORKER + "policy.py", "MAX_LINK_WEIGHT = 15.0", "MAX_LINK_WEIGHT = 0.0"),
    "no-reservations": (WORKER + "reservations.py", "if end_time > now", "if False"),
    "no-collection": (WORKER + "inputs.py", "if outputs := self._list_unreq", "if 0 and self._x"),
    "no-prefetch": (WORKER + "dispatcher.py", "TASKS_PER_SLOT = 0.25", "TASKS_PER_SLOT = 0"),
    "no-aging": (HINTS + "urgency.py", "AGING_WEIGHT = 4.0", "AGING_WEIGHT = 0.0"),
    "no-run-order": (HINTS + "urgency.py", "    return math.log(", "    return 0.0\n    math.log("),
    "whole-backlog": (HINTS + "urgency.py", "BACKLOG_S = 1.0", "BACKLOG_S = 0.0"),
}
FIGURES = "slowdown ideal_slowdown idle_slot_fraction_while_tasks_wait kept_successor_fraction"


def run_variant(name, seed, options):
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree("src/caravel", f"{directory}/caravel")
        if change := VARIANTS[name]:
            path, old_text, new_text = Path(directory, "caravel", change[0]), *change[1:]
            assert path.read_text().count(old_text) == 1, name
            path.write_text(path.read_text().replace(old_text, new_text))
        subprocess.run([sys.executable, "-m", "compileall", "-q", directory], check=True)
        command = ["benchmarks/isolated", sys.executable, "-m", "benchmarks.mix", "--seed", seed]
        environment = os.environ | {"PYTHONPATH": f"{directory}:{Path.cwd()}"}
        output = subprocess.check_output([*command, *options], env=environment, text=True)
    report = {
        key: json.loads(value) for key, value in (x.split(": ", 1) for x in output.splitlines())
    }
    figures = [report[key] for key in FIGURES.split()]
    figures = [(x["p50"], x["p90"], x["p99"]) if isinstance(x, dict) else x for x in figures]
    size_kb = round(report["counters_per_task"]["received_bytes"] / 1000)
    queue_ms = report["mean_critical_path_ms"]["queue"]
    print(name, seed, *figures, f"{size_kb=} {queue_ms=}", report["errors"], flush=True)


if __name__ == "__main__":
    seeds, names, *mix_options = sys.argv[1:]
    for mix_seed in seeds.split(","):
        for variant_name in VARIANTS if names == "all" else names.split(","):
            run_variant(variant_name, mix_seed, mix_options)
