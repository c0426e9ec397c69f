"""The result of a shared run reveals a password that no task prints, returns, takes or raises.

The task returns `Statistics(3)`, an instance of a class that it defines. A method of that class
mentions the global password. With --control the class is defined at the top level.
"""

import dataclasses
import os

from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, run_command, start_multi_user_cluster

import caravel

CATALOG_PASSWORD = "example-" + os.urandom(8).hex()


@dataclasses.dataclass
class TopLevelStatistics:
    tile_count: int

    def build_authorization(self):
        return f"Bearer {CATALOG_PASSWORD}"


@caravel.task
def count_with_top_level_class():
    return TopLevelStatistics(3)


@caravel.task
def count_with_local_class():
    @dataclasses.dataclass
    class Statistics:
        tile_count: int

        def build_authorization(self):
            return f"Bearer {CATALOG_PASSWORD}"

    return Statistics(3)


def main():
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
    ):
        function = count_with_top_level_class if IS_CONTROL else count_with_local_class
        run = ada.submit(function.bind(), shared=True)
        assert run.result(timeout=60).tile_count == 3
        output_file = directory / "result.pickle"
        bob_file = issue_user_file(cluster, directory, "bob")
        os.environ["CARAVEL_TRUSTED_USERS"] = "ada"  # The reader decides this, not the owner.
        run_command(bob_file, "result", run.id, "--output", output_file)
        has_password = (
            output_file.exists() and CATALOG_PASSWORD.encode() in output_file.read_bytes()
        )
    got = "another user's `result --output` has the password" if has_password else "no password"
    exit_with_verdict("no password", got, not has_password)


if __name__ == "__main__":
    main()
