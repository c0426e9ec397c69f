"""Runs one program with direct calls and on a cluster, in separate processes."""

import os
import subprocess
import sys

from _users import start_multi_user_cluster

PREAMBLE = """
import sys
import numpy as np
import caravel

IS_DIRECT = sys.argv[1] == "direct"

def bind_call(function, *arguments):
    return function(*arguments) if IS_DIRECT else caravel.task(function, retries=0).bind(*arguments)

def print_result(outputs):
    if IS_DIRECT:
        return print(outputs, end=" ")
    with caravel.connect() as client:
        try:
            print(client.submit(outputs).result(timeout=120), end=" ")
        except caravel.RunFailedError as error:
            print("SharedGeneratorError" if "SharedGeneratorError" in str(error) else error, end=" ")

def draw_number(generator):
    return int(generator.randint(1000))

def draw_from_first(generators):
    return draw_number(generators[0])

def build_generator(seed):
    return np.random.RandomState(seed)
"""


def select_case(cases):
    return next((cases[name] for name in sys.argv if name in cases), next(iter(cases.values())))


def run_program(source, settings_source=""):
    """Return the output with direct calls, and that on a cluster."""
    with start_multi_user_cluster(workers=1) as (cluster, directory):
        (directory / "settings.py").write_text(settings_source)
        (directory / "program.py").write_text(PREAMBLE + source)
        environment = {**os.environ, "CARAVEL_CLUSTER": str(cluster.cluster_file)}
        return [
            subprocess.check_output(
                [sys.executable, "program.py", mode], env=environment, cwd=directory, text=True
            ).strip()
            for mode in ("direct", "cluster")
        ]
