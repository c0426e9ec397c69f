"""Times an executor's loading of functions that use local modules. It also runs on 89e159e.

Usage: PYTHONPATH=src:. python experiments/modules-by-value/measure_loading.py
"""

import contextlib
import importlib
import os
import pickle
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def compile_functions(directory):
    import caravel
    from benchmarks.graph_building import SETTINGS_SOURCE, TASKS_SOURCE
    from caravel.graph.compiler import compile_outputs

    # Without the large values, so that the earlier release's top level does not dominate.
    Path(directory, "graph_settings.py").write_text(SETTINGS_SOURCE.split("ELEVATION")[0])
    Path(directory, "graph_tasks.py").write_text(TASKS_SOURCE)
    sys.path.append(directory)
    settings, tasks = map(importlib.import_module, ["graph_settings", "graph_tasks"])
    nodes = [caravel.task(tasks.read_settings).bind(1) for settings.SCALE in range(4)]
    graph = compile_outputs(nodes)
    blobs, templates = graph.plan.inline_blobs | graph.stored_blobs, graph.plan.templates
    functions = [blobs[template.function_blob_id] for template in templates]
    return blobs[templates[0].environment_blob_id], functions


def load_functions(environment_data, functions):
    from caravel.executor.environment import Environment
    from caravel.serialization.modules.stored_environment import decode_environment
    from caravel.serialization.task_state.private_function import PrivateFunction

    times = [time.perf_counter()]
    environment = Environment(decode_environment(environment_data))
    getattr(environment, "install_modules", bool)()
    for data in functions:
        function = PrivateFunction(data)
        with getattr(environment, "repeat_imports", contextlib.nullcontext)():
            function.import_modules()
        function.prepare_call()(1)
        times.append(time.perf_counter())
    return times[1] - times[0], times[-1] - times[-2]


def measure_forks(environment_data, functions):
    for name in ("caravel.executor.process", "dataclasses", "logging", "numpy", "pathlib"):
        importlib.import_module(name)
    samples = []
    for _ in range(60):
        reader, writer = os.pipe()
        if not (process_id := os.fork()):
            os.write(writer, pickle.dumps(load_functions(environment_data, functions)))
            os._exit(0)
        os.waitpid(process_id, 0)
        samples.append(pickle.loads(os.read(reader, 1000)))
    first_ms, later_ms = (1000 * statistics.median(item) for item in zip(*samples, strict=True))
    print(f"{first_ms=:.2f} {later_ms=:.2f} size={len(functions[0])}")


if sys.argv[1:]:
    measure_forks(*pickle.load(sys.stdin.buffer))
else:
    with tempfile.TemporaryDirectory() as source_directory:
        payload = pickle.dumps(compile_functions(source_directory))
    subprocess.run([sys.executable, __file__, "child"], input=payload, check=True)
