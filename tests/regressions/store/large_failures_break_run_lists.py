# marks: slow
"""One user's failed runs make the run list unreadable for other users and for the admin.

Each run fails with a long message after writing binary data to standard output. Every value is
within the documented limits. With --control the tasks write nothing.
"""

import asyncio
import os

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import issue_user_file, run_command, start_dashboard, start_multi_user_cluster

import caravel

RUN_COUNT = 1000


@caravel.task(retries=0)
def convert_tile(header, output_size):
    os.write(1, b"\xff" * output_size)
    raise ValueError(f"unexpected header: {header * 50}")


async def submit_runs(cluster_file):
    node = convert_tile.bind("x" * 300, 0 if IS_CONTROL else 20_000)
    async with caravel.connect_async(cluster_file) as client:
        for _ in range(RUN_COUNT // 50):
            runs = await asyncio.gather(*(client.submit(node, shared=True) for _ in range(50)))
            await asyncio.gather(*(run.wait(timeout=HANG_TIMEOUT_S) for run in runs))


def main():
    with start_multi_user_cluster() as (cluster, directory):
        asyncio.run(submit_runs(issue_user_file(cluster, directory, "ada")))
        bob_file = issue_user_file(cluster, directory, "bob")
        errors = {}
        with caravel.connect(bob_file) as bob:
            try:
                assert len(bob.list_runs(None, timeout=HANG_TIMEOUT_S)) == RUN_COUNT
            except caravel.CaravelError as error:
                errors["list_runs(None) of another user"] = str(error)
        with start_dashboard(cluster.cluster_file) as get_response:
            status_code, text = get_response("/api/runs?status=failed")
            if status_code != 200:
                errors["the dashboard's failed runs"] = f"{status_code} {text}"
        process = run_command(cluster.cluster_file, "delete", "--older-than", "1s", timeout=120)
        if process.returncode:
            errors["delete --older-than of the admin"] = process.stderr.strip()
    exit_with_verdict("no error", errors or "no error", not errors)


if __name__ == "__main__":
    main()
