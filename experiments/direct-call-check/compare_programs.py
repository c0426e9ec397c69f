"""Usage: compare_programs.py CLUSTER_FILE PROGRAMS_FILE [NAME_PATTERN]

Runs each program of `PROGRAMS_FILE` in a new directory, and compares its tasks with direct calls.
`=== name VARIABLE=value` starts a program and its `main.py`, and `--- path` another of its files.
A program with a `run.sh` starts through it.
"""

import collections
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PRELUDE = """\
import caravel
def check(function, *arguments):
    task = function if hasattr(function, "bind") else caravel.task(function, retries=0)
    node = task.bind(*arguments)
    expected = repr(function(*arguments))
    try:
        with caravel.connect() as client:
            actual = repr(client.submit(node).result(90))
    except Exception as error:
        print("@error", type(error).__name__, repr(str(error)[:700]))
    else:
        print("@equal" if actual == expected else f"@different {expected=} {actual=}")
"""


def run_program(text: str) -> tuple[str, str, str]:
    header, _, body = text.partition("\n")
    name, *assignments = header.split()
    script, *parts = re.split(r"^--- (.+)\n", body, flags=re.MULTILINE)
    files = dict(zip(parts[::2], parts[1::2], strict=True))
    files |= {"main.py": PRELUDE + script, "checks.py": PRELUDE}
    with tempfile.TemporaryDirectory() as directory:
        for path, content in files.items():
            Path(directory, path).parent.mkdir(parents=True, exist_ok=True)
            Path(directory, path).write_text(content)
        variables = dict(item.replace("$PWD", directory).split("=", 1) for item in assignments)
        process = subprocess.run(
            ["sh", "run.sh"] if "run.sh" in files else [sys.executable, "main.py"],
            cwd=directory,
            env=os.environ | variables | {"CARAVEL_CLUSTER": sys.argv[1], "PY": sys.executable},
            capture_output=True,
            text=True,
        )
    for verdict in ("different", "error"):
        if lines := re.findall(rf"@{verdict} (.*)", process.stdout):
            return name, verdict, "\n    ".join(line[:800] for line in lines)
    if process.returncode or "@equal" not in process.stdout:
        return name, "crashed", process.stderr[-600:]
    return name, "equal", ""


if __name__ == "__main__":
    programs = re.split(r"^=== ", Path(sys.argv[2]).read_text(), flags=re.MULTILINE)[1:]
    programs = [text for text in programs if re.match("".join(sys.argv[3:]), text)]
    counts = collections.Counter()
    with ThreadPoolExecutor(4) as pool:
        for name, verdict, detail in pool.map(run_program, programs):
            counts[verdict] += 1
            if verdict != "equal":
                print(f"{verdict} {name}: {detail}", flush=True)
    print(len(programs), dict(counts))
