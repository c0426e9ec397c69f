"""The plans of `run_step.py`. A step is a list of versions with their commands."""

import os
import sys
from pathlib import Path

from benchmarks.harness.measurement import Measurement

REAL_PAYLOAD_SEEDS = 9703, 9705, 9713
REAL_PAYLOADS = (
    "timeout {timeout_s} benchmarks/isolated python -m benchmarks.mix --workers 20 --slots 8 "
    "--scale 1 --link-mbit 2400 --slow-link-mbit 600 --memory-limit-mib 2560 --rate 300 "
    "--max-run-size 240 --fault none --touch-memory 80 --duration {duration_s} --seed {seed} "
)
LOOPBACK = (
    "timeout 150 python -m benchmarks.mix --workers 100 --rate 1500 --scale 0.01 --duration 30 "
    "--timeout 30 --fault none --touch-memory 30 --seed {seed}"
)
LOOPBACK_SEEDS = 9605, 9606, 9611
DASK = "--save-outputs --engine dask-fused --work-stealing --clients 4"
RAY_ACTORS = "--save-outputs --engine ray-actors"
RAY_TASKS = "--save-outputs --engine ray --clients 1"
RENO = " --congestion-control reno"
COLLECTIONS = "tree_reduction matrix_product tall_skinny_qr svd temporal_composite"
WIDE = ["latency --repeats 3", "executors --runs 0", "payloads --scenarios broadcast"]
DISK_PROBE = "dd if=/dev/zero of=$STATE/probe bs=4M count=500 conv=fsync 2>&1 | tail -1"
DISK_PROBE += "; rm $STATE/probe; df -hT $STATE | tail -1; lscpu | grep 'Model name'"


def rotate(items, count):
    return [*items[count % len(items) :], *items[: count % len(items)]]


def format_commands(version, commands):
    return [(version, f"timeout 120 python -m benchmarks.{command}") for command in commands]


def plan_first():
    """The search for the peers' best settings, the loopback mix, and the costs of a task."""
    pilot = REAL_PAYLOADS.format(timeout_s=130, duration_s=20, seed=8101) + "--timeout 30 "
    steps = [
        [("main", DISK_PROBE), *(("main", pilot + x) for x in ("", DASK, DASK + RENO))],
        [("main", pilot + x) for x in (RAY_ACTORS + RENO, RAY_TASKS + RENO)],
    ]
    for index, seed in enumerate(LOOPBACK_SEEDS):
        versions = rotate(["main", "0.5.0", "fcb3125"], index)
        steps.append([(version, LOOPBACK.format(seed=seed)) for version in versions])
    commands = [
        "touch_memory 40",
        "throughput --runs 320 --repeats 1",
        "single_runs --workers 4 --slots 8 --repeats 1",
        "graph_building",
        "scene --tile-sizes 1024 --repeats 1 --scene $STATE/scene.tif",
        "dask_workloads --slots 8 --repeats 2 --workloads " + COLLECTIONS,
    ]
    for version in "main", "0.5.0", "0.5.0", "main", "main", "0.5.0":
        steps.append(format_commands(version, commands))
    return [*steps, [*format_commands("main", WIDE), *format_commands("0.5.0", WIDE)]]


def plan_real_payloads():
    """Both modes of Ray run the first seed. The one with more completed runs gets the others."""
    steps = [[("main", "python -m benchmarks.touch_memory 110")]]
    for index, seed in enumerate(REAL_PAYLOAD_SEEDS):
        mix = REAL_PAYLOADS.format(timeout_s=220, duration_s=65, seed=seed) + "--timeout 45 "
        ray_modes = [select_ray_mode()] if index else [RAY_TASKS, RAY_ACTORS]
        runs = [("main", ""), ("0.5.0", ""), ("main", DASK + RENO)]
        runs = [*rotate(runs, index), *(("main", mode + RENO) for mode in ray_modes)]
        commands = [
            (version, f"{mix}{options} --record $STATE/{get_label(version, options)}-{seed}.record")
            for version, options in runs
        ]
        steps += [commands[:3], commands[3:]]
    steps[:2] = [steps[0] + steps[1]]
    for label in "main", "0.5.0", "dask-fused", get_label("main", select_ray_mode()):
        pool = f"python -m benchmarks.time_table --pool $STATE/{label}-[0-9]*.record"
        steps[-1].append(
            (
                "main",
                f"{pool} | grep -iE 'runs;|failed|p50 / p99|slowdown' | rev | cut -d'|' -f2 | rev",
            )
        )
    return steps


def get_label(version, options):
    return options.partition("--engine ")[2].partition(" ")[0] or version


def select_ray_mode():
    def count_completed_runs(mode):
        paths = Path(sys.argv[3]).glob(f"{get_label('main', mode)}-{REAL_PAYLOAD_SEEDS[0]}.record")
        outcomes = [x for path in paths for x in Measurement.load(path).outcomes if not x.error]
        return len(outcomes), -sum(outcome.latency_s for outcome in outcomes)

    return max(RAY_TASKS, RAY_ACTORS, key=count_completed_runs)


def plan_other_figures():
    isolated = "timeout 80 benchmarks/isolated python -m benchmarks."
    dask, ray = "--engine dask-fused --work-stealing", "--engine ray"
    single_runs = "single_runs --workers 4 --slots 8 --repeats 2 "
    scene = "scene --tile-sizes 1024 --repeats 2 --scene $STATE/scene.tif "
    comparisons = [
        *(single_runs + engine for engine in ("", dask, ray)),
        *(scene + engine for engine in ("", dask, ray)),
    ]
    collections = f"dask_workloads --slots 8 --repeats 2 --workloads {COLLECTIONS} --engine dask"
    throughputs = [
        "throughput --runs 320 --repeats 1",
        "throughput --engine dask-fused --workers 10 --slots 1 --streams 2 --runs 48 --repeats 1",
        "throughput --engine ray-actors --workers 24 --slots 2 --clients 24 --streams 2 "
        "--runs 144 --submission-lock --repeats 1",
    ]
    saving = (
        "timeout 80 benchmarks/isolated sh -c 'mount -t tmpfs none /mnt && TMPDIR=/mnt python -m "
        "benchmarks.saving --link-mbit 1440 --store-hosts 24 --shards 24 --workers 32 --slots 5 "
        "--tiles 128 --tile-mb 7.8 --tile-s 0.5 --repeats 2'"
    )
    suspensions = "timeout 80 python benchmarks/suspensions.py --cases joins very_wide"
    return [
        [("main", isolated + command) for command in ["touch_memory 70", *comparisons]],
        [("main", isolated + command) for command in [collections, *throughputs]],
        [*format_commands("0.5.0", WIDE), *format_commands("main", WIDE)],
        [*format_commands("main", WIDE), *format_commands("0.5.0", WIDE)],
        [("main", saving)],
        [("main", suspensions)],
    ]


def plan_last():
    """The scripts of the hard cases, in the directory $CASES, and the loopback mix again."""
    scripts = sorted(path.name for path in Path(os.environ["CASES"]).glob("*.py"))
    scripts += ["all_to_all_shuffle.py rechunk", "hot_input_across_runs.py output"]
    scripts += ["shared_lookup_table.py global", "stored_intermediates.py 30 masked"]
    template = (
        "timeout 100 benchmarks/isolated python $CASES/{0} > $STATE/output 2>&1; "
        "echo {0} exit=$?; tail -2 $STATE/output | cut -c-150"
    )
    commands = [("main", template.format(script)) for script in scripts]
    steps = [[("main", "python -m benchmarks.touch_memory 60"), *commands[:5]]]
    steps += [commands[5:11], commands[11:]]
    for index, seed in enumerate(LOOPBACK_SEEDS):
        versions = rotate(["0.5.0", "main", "fcb3125"], index)
        steps.append([(version, LOOPBACK.format(seed=seed)) for version in versions])
    return steps


def plan_remaining_cases():
    """The cases whose output `plan_last` lost, to a bug of `run_step.py`."""
    _, second_step, third_step, *_ = plan_last()
    return [[command] for command in second_step[3:] + third_step[4:]]
