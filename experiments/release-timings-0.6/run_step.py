"""Run the next step of a plan, and print its figures: PLAN RELEASES_DIRECTORY STATE_DIRECTORY.

A plan is a function of `plans.py`. RELEASES_DIRECTORY has `0.5.0/src` and `fcb3125/src`.
"""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import plans
import psutil

PROJECT_DIRECTORY = Path(__file__).resolve().parents[2]
PLAN_NAME, RELEASES_DIRECTORY, STATE_DIRECTORY = sys.argv[1], *map(Path, sys.argv[2:4])


def prepare_first_version() -> Path:
    """Copy the benchmarks, without the modules that import what fcb3125 lacks."""
    engines = STATE_DIRECTORY / "first/benchmarks/engines"
    shutil.copytree(PROJECT_DIRECTORY / "benchmarks", engines.parent, dirs_exist_ok=True)
    shutil.copy(Path(__file__).with_name("first_version_engine.py"), engines / "caravel_engine.py")
    (engines / "caravel_clusters.py").write_text("FAULT_NAMES, CAPPED_FAULT_NAME = (), ''\n")
    return engines.parents[1]


def format_percentiles(figures: dict) -> str:
    return "/".join(f"{figures[name]:.2f}" for name in ("p50", "p90", "p99", "max"))


def summarize_mix(output: str) -> str:
    lines = (line.partition(": ") for line in output.splitlines())
    report = {name: value for name, _, value in lines}
    table = json.loads(report["table"])
    machine = table["machines"].get("machine", {})
    path_s = {k: round(v, 1) for k, v in table.get("slowest_path_s", {}).items() if v > 0.5}
    return (
        f"runs={table['run_count']} errors={table['errors']} "
        f"load={table['offered_slot_fraction']:.2f} "
        f"slowdown={format_percentiles(table['slowdown'])} "
        f"ideal={format_percentiles(table['ideal_slowdown'])} "
        f"limit={format_percentiles(table['limit_slowdown'])} gb={report['peak_memory_gb']} "
        + " ".join(f"{name}={value:.1f}" for name, value in table["per_task"].items())
        + " machine:"
        + ",".join(f"{k}={v:.2f}" for k, v in machine.items() if not k.startswith("max_"))
        + f" slowest={path_s}"
    )


def run_command(version: str, command: str) -> None:
    source = PROJECT_DIRECTORY if version == "main" else RELEASES_DIRECTORY.resolve() / version
    directory = prepare_first_version() if version == "fcb3125" else PROJECT_DIRECTORY
    environment = os.environ | {
        "PYTHONPATH": f"{source}/src:{directory}/examples",
        "STATE": str(STATE_DIRECTORY),
    }
    subprocess.run(["sync"], check=True)
    start_time, start_cpu = time.monotonic(), psutil.cpu_times()
    result = subprocess.run(
        command, shell=True, cwd=directory, env=environment, capture_output=True, text=True
    )
    cpu = psutil.cpu_times()
    steal = (cpu.steal - start_cpu.steal) / (sum(cpu) - sum(start_cpu))
    print(f"[{version} rc={result.returncode} {time.monotonic() - start_time:.0f}s {steal=:.0%}]")
    print(summarize_mix(result.stdout) if "table: {" in result.stdout else result.stdout.strip())
    if result.returncode:
        print(result.stderr[-500:])


def main() -> None:
    STATE_DIRECTORY.mkdir(exist_ok=True)
    index = len(list(STATE_DIRECTORY.glob("step-*")))
    (STATE_DIRECTORY / f"step-{index}").touch()
    for step in getattr(plans, PLAN_NAME)()[index : index + 1]:
        for version, command in step:
            run_command(version, command)


if __name__ == "__main__":
    main()
