"""Reading another user's result runs that user's code in the reader's process.

An ordinary user returns an object whose pickle creates a file, and an admin reads the result.
With --control the result is a number.
"""

import contextlib
from pathlib import Path

from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel


@caravel.task
def build_report(path):
    class Report:
        def __reduce__(self):
            return Path.touch, (path,)

    return 1 if IS_CONTROL else Report()


def main():
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
        cluster.connect() as admin,
    ):
        path = directory / "marker"
        run = ada.submit(build_report.bind(path))
        assert run.wait(60) == "completed"
        path.unlink(missing_ok=True)
        with contextlib.suppress(caravel.CaravelError):
            admin.get_run(run.id).result(60)
        has_run = path.exists()
    exit_with_verdict("no code of the owner runs", "it ran" if has_run else "none ran", not has_run)


if __name__ == "__main__":
    main()
