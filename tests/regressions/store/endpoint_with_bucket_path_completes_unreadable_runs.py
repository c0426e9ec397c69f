# marks: slow
# requires: weed
"""With an endpoint that ends in the bucket's name, runs complete but no output can be read or freed.

Some services display their endpoint in this form. Each PUT succeeds under a longer key, and each
listing fails. Nothing refuses the setting, and all replicas start. `bucket = "caravel/production"`
has the same effect. With --control, the endpoint has no path.
"""

import sys
import tempfile
from pathlib import Path

from _object_storage import BUCKET_NAME, S3Server
from _support import HANG_TIMEOUT_S

import caravel

OUTPUT_SIZE = 200_000


@caravel.task
def create_tile(size):
    return bytes(size)


def run_and_read(config):
    """Return the status, and the output's size or the name of the error."""
    with (
        caravel.LocalCluster(1, 1, 1, memory_limit=5e8, object_storage=config) as cluster,
        cluster.connect() as client,
    ):
        run = client.submit(create_tile.bind(OUTPUT_SIZE))
        status = str(run.wait(timeout=60))
        try:
            return status, len(run.result(timeout=HANG_TIMEOUT_S))
        except caravel.ClusterUnavailableError as error:
            print(f"{error!r:.400}")
            return status, type(error).__name__


def main():
    with tempfile.TemporaryDirectory() as directory, S3Server(Path(directory, "s3")) as server:
        config = server.build_config()
        if "--control" not in sys.argv:
            config.endpoint += f"/{BUCKET_NAME}"
        try:
            outcome = run_and_read(config)
        except caravel.CaravelError:
            outcome = "a refusal"
    expected = ("completed", OUTPUT_SIZE)
    print(f"expected a refusal or {expected}, got {outcome}")
    return int(outcome not in (expected, "a refusal"))


if __name__ == "__main__":
    sys.exit(main())
