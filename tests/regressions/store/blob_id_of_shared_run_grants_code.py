"""An ordinary user reads the stored variables and code of another user's shared run.

The leader tells every reader of a shared run its blob IDs, and issues a read token for any blob ID
that the reader's own plan lists. The reader uses only their own user file. With --control the run
is private, so its blob IDs are unknown.
"""

import asyncio
import os
import time

import msgspec
from _support import IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel
from caravel.client.options import SubmitOptions
from caravel.graph.compiler import compile_outputs
from caravel.protocol.run_data_messages import ReadTasks, TaskDefinitions

PASSWORD = "example-" + os.urandom(8).hex()


@caravel.task
def query_catalog():
    time.sleep(60)
    return len(os.environ["CATALOG_PASSWORD"])


async def read_environment(cluster_file, run_id):
    async with caravel.connect_async(cluster_file) as client:
        router = client.router
        page = await router.call(0, ReadTasks(run_id, [0]), TaskDefinitions, 30)
        blob_id = page.templates[0].environment_blob_id
        assert not page.inline_blobs and not page.read_tokens

        # The large literal is uploaded, which gives the submission its receipts.
        graph = compile_outputs(caravel.task(len).bind(os.urandom(100_000)))
        plan = graph.plan
        plan.stored_blob_ids.append(blob_id)
        plan.templates[0] = msgspec.structs.replace(plan.templates[0], environment_blob_id=blob_id)
        own_run = await client.submit_compiled(graph, SubmitOptions(pool="unused"))
        page = await router.call(0, ReadTasks(own_run.id, [0]), TaskDefinitions, 30)
        read_token = page.read_tokens[blob_id]
        return bytes(await router.blob_client.read_blob(run_id, blob_id, 30, read_token=read_token))


def main():
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
    ):
        variables = {"CATALOG_PASSWORD": PASSWORD}
        run = ada.submit(
            query_catalog.bind(), environment_variables=variables, shared=not IS_CONTROL
        )
        bob_file = issue_user_file(cluster, directory, "bob")
        try:
            has_password = PASSWORD.encode() in asyncio.run(read_environment(bob_file, run.id))
            outcome = "another user read the password" if has_password else "no password"
        except (caravel.CaravelError, KeyError) as error:
            has_password, outcome = False, type(error).__name__
    exit_with_verdict("a refusal", outcome, not has_password)


if __name__ == "__main__":
    main()
