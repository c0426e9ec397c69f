"""A task that has handled an error fails in the executor's cleanup, which closes an unreachable ZipFile.

The direct call and 0.4.0 return the report. With --control, the task has no log file open.
"""

import logging
import sys
import tempfile
import zipfile

import caravel


def archive_scene(directory, has_log_file):
    if has_log_file:
        logging.basicConfig(filename=f"{directory}/task.log", force=True)
    errors = []
    try:
        with open(f"{directory}/scene.zip", "wb") as file:
            archive = zipfile.ZipFile(file, "w")
            archive.write(f"{directory}/missing.tif")
            archive.close()
    except FileNotFoundError as error:
        errors.append(error)
    return f"error_count={len(errors)}"


def main():
    with (
        tempfile.TemporaryDirectory() as directory,
        caravel.LocalCluster(1, 1) as cluster,
        cluster.connect() as client,
    ):
        node = caravel.task(archive_scene).bind(directory, "--control" not in sys.argv)
        try:
            actual = client.submit(node).result(timeout=60)
        except caravel.RunFailedError as error:
            actual = str(error).splitlines()[0]
    print(f"expected error_count=1, got {actual}")
    return int(actual != "error_count=1")


if __name__ == "__main__":
    sys.exit(main())
