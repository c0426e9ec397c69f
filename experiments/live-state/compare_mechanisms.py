"""Runs the test programs under both prototypes. Run it with the repository on `PYTHONPATH`."""

import concurrent.futures
import functools
import shutil
import tempfile
from pathlib import Path

from tests.programs import read_programs, run_python, write_program

PROGRAMS = read_programs("configuration.txt")


def classify_program(mechanism, name):
    with tempfile.TemporaryDirectory() as directory:
        write_program(Path(directory), PROGRAMS[name])
        shutil.copy(Path(__file__).parent / "prototype/caravel.py", f"{directory}/site-packages")
        try:
            run_python("", directory, "main.py", MECHANISM=mechanism, APP_SCALE="5")
        except AssertionError as error:
            return "wrong" if "AssertionError" in str(error) else "error"
        return "passed"


if __name__ == "__main__":
    for mechanism in ("by_value", "source_then_values"):
        with concurrent.futures.ThreadPoolExecutor(4) as pool:
            verdicts = list(pool.map(functools.partial(classify_program, mechanism), PROGRAMS))
        for verdict in ("passed", "wrong", "error"):
            names = [name for name, item in zip(PROGRAMS, verdicts, strict=True) if item == verdict]
            print(mechanism, verdict, len(names), *names, flush=True)
