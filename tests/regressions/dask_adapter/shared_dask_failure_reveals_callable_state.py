"""A failed shared Dask run sends every user the pickled state of its tasks' callables.

The callable is a bound method of an object with a password, or a `functools.partial`. With
--control the same callables are Caravel tasks, whose state stays private.
"""

import asyncio
import functools
import os

import dask
import msgspec
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, run_command, start_multi_user_cluster

import caravel
from caravel.protocol.client_messages import FailurePage
from caravel.protocol.run_data_messages import ListFailures


class Catalog:
    def __init__(self, password):
        self.password = password

    def load_tile(self, index):
        raise FileNotFoundError(f"tile {index}")


def load_tile(index, password):
    raise FileNotFoundError(f"tile {index}")


async def read_failure_page(cluster_file, run_id):
    """Return the reply that `Run.list_failures` receives."""
    async with caravel.connect_async(cluster_file) as client:
        page = await client.router.call(0, ListFailures(run_id, 0, 10), FailurePage, 30)
    return msgspec.msgpack.encode(page)


def main():
    password, exposures = "example-" + os.urandom(8).hex(), []
    functions = {
        "method": Catalog(password).load_tile,
        "partial": functools.partial(load_tile, password=password),
    }
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
    ):
        bob_file = issue_user_file(cluster, directory, "bob")
        for name, function in functions.items():
            output = caravel.task(function).bind(7) if IS_CONTROL else dask.delayed(function)(7)
            run = ada.submit(output, shared=True)
            assert run.wait(timeout=60) == "failed"
            if password in run_command(bob_file, "failures", run.id).stdout:
                exposures.append(f"{name}: printed by `caravel failures`")
            elif password.encode() in asyncio.run(read_failure_page(bob_file, run.id)):
                exposures.append(f"{name}: in the reply to list_failures")
    exit_with_verdict("another user receives no password", exposures or "none", not exposures)


if __name__ == "__main__":
    main()
