"""Usage: run_documents.py CHECKOUT OUTPUT_DIRECTORY [PAGE...]

Runs the programs in the docs and examples of CHECKOUT on the installed Caravel, and saves what each
prints, without IDs and times. Compare the directories of two releases with `diff -r`.
"""

import hashlib
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import caravel

VARYING_PATTERN = r"\b[0-9a-f]{28}\b|/tmp/tmp\w+|\d{4}-\d\d-\d\d[ T][\d:]+|[\d.]+ m?s\b"


def run_commands(commands, directory, cluster, output_path):
    environment = os.environ | {
        "CARAVEL_CLUSTER": str(cluster.cluster_file),
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
    }
    text, exit_codes = "", []
    for command in commands:
        process = subprocess.run(
            command, cwd=directory, env=environment, capture_output=True, text=True, timeout=600
        )
        exit_codes.append(process.returncode)
        text += f"exit_code={process.returncode}\n{process.stdout}{process.stderr}"
    for path in sorted(path for path in directory.rglob("*") if path.suffix in (".tif", ".png")):
        text += f"{path.name} {hashlib.sha256(path.read_bytes()).hexdigest()}\n"
    output_path.write_text(re.sub(VARYING_PATTERN, "_", text))
    print(output_path.name, exit_codes, flush=True)


def write_page_programs(page, directory):
    """Return the commands that run the page's blocks, as `test_user_docs.py` does."""
    scripts = {"python": "", "bash": ""}
    pattern = r"^```(python|bash)\n(.*?)^```"
    for language, source in re.findall(pattern, page.read_text(), re.M | re.S):
        if match := re.match(r"# (\w+\.py)\n", source):
            (directory / match[1]).write_text(source)
        else:
            scripts[language] += source
    (directory / "page.py").write_text(scripts["python"])
    commands = [[sys.executable, "page.py"], ["bash", "-euc", scripts["bash"]]]
    return commands if any(scripts.values()) else []


def main():
    checkout, output_directory = (Path(argument).resolve() for argument in sys.argv[1:3])
    output_directory.mkdir(exist_ok=True)
    examples, scene = checkout / "examples", "output/generated_scene.tif"
    pages = [checkout / "docs" / name for name in sys.argv[3:]]
    with caravel.LocalCluster(workers=2, slots=2) as cluster:
        for page in pages or [checkout / "README.md", *sorted(checkout.glob("docs/*.md"))]:
            with tempfile.TemporaryDirectory() as name:
                commands = write_page_programs(page, directory := Path(name))
                if page.name == "README.md":
                    function = f"{examples}/adaptive_flood_map.py:build_flood_map"
                    commands.insert(0, [sys.executable, examples / "satellite_maps.py"])
                    commands.append(["caravel", "submit", function, scene, "flood.tif", "--wait"])
                if commands:
                    run_commands(commands, directory, cluster, output_directory / page.name)


if __name__ == "__main__":
    main()
