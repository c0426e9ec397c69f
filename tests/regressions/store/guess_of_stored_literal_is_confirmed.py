"""A replica tells a user whether another user's private run has a literal with guessed bytes.

With --control the guess is wrong.
"""

import asyncio
import contextlib
import os

from _support import HANG_TIMEOUT_S, IS_CONTROL, exit_with_verdict
from _users import issue_user_file, start_multi_user_cluster

import caravel
from caravel.configuration.cluster_file import load_cluster_config
from caravel.graph.compiler import compile_outputs
from caravel.protocol.blob_messages import FindBlobs
from caravel.store_client.blobs.link import BlobLink


async def is_stored(config, blob_id):
    for address in config.shards[0]:
        with contextlib.closing(BlobLink(address, config.credentials)) as link:
            if (await link.send_request(FindBlobs([blob_id]), 30)).blob_ids:
                return True
    return False


def main():
    literal = os.urandom(300_000)
    with (
        start_multi_user_cluster() as (cluster, directory),
        caravel.connect(issue_user_file(cluster, directory, "ada")) as ada,
    ):
        assert ada.submit(caravel.task(len).bind(literal)).result(HANG_TIMEOUT_S) == len(literal)
        guess = caravel.task(len).bind(literal[::-1] if IS_CONTROL else literal)
        [blob_id] = compile_outputs(guess).plan.literal_blob_ids
        config = load_cluster_config(issue_user_file(cluster, directory, "bob"))
        is_confirmed = asyncio.run(is_stored(config, blob_id))
    exit_with_verdict("no confirmation", "one" if is_confirmed else "none", not is_confirmed)


if __name__ == "__main__":
    main()
