"""Tasks shared by the tests of the client, the run commands and the dashboard."""

import os
import time
from pathlib import Path

import caravel


@caravel.task
def add(left, right):
    return left + right


@caravel.task
def sum_values(values):
    return sum(values)


@caravel.task(retries=0)
def read_file(path):
    return Path(path).read_text()


@caravel.task
def wait_for_file(path):
    Path(f"{path}.started").touch()
    while not os.path.exists(path):
        time.sleep(0.01)
    return "released"


@caravel.task
def record_execution(log_path, label, dependency=None):
    with open(log_path, "a") as log_file:
        log_file.write(f"{label}\n")
    return label


@caravel.task
def print_line(text):
    print(text)
