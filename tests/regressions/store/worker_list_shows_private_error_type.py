"""`caravel nodes` shows every user the exception class of another user's private run.

The task fails once and then succeeds on another worker. With --control it does not fail.
"""

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import issue_user_file, run_command, start_multi_user_cluster

import caravel


class AcmeMergerParcelMissing(Exception):
    pass


@caravel.task
def load_parcel(marker_path):
    if not IS_CONTROL and not marker_path.exists():
        marker_path.touch()
        raise AcmeMergerParcelMissing
    return 1


def main():
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
    ):
        assert (
            ada.submit(load_parcel.bind(directory / "marker")).result(timeout=HANG_TIMEOUT_S) == 1
        )
        text = run_command(issue_user_file(cluster, directory, "bob"), "nodes").stdout
    lines = [line for line in text.splitlines() if AcmeMergerParcelMissing.__name__ in line]
    got = lines[0].partition("; ")[2].strip() if lines else "nothing"
    exit_with_verdict("another user sees nothing of the private run's error", got, not lines)


if __name__ == "__main__":
    main()
