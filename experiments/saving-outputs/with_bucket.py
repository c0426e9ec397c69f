"""Run `benchmarks.saving` with a SeaweedFS bucket on the uncapped port of the bridge.

PYTHONPATH=. benchmarks/isolated python experiments/saving-outputs/with_bucket.py --link-mbit 360
"""

import subprocess
import sys
import tempfile
from pathlib import Path

import msgspec

from benchmarks import saving
from benchmarks.harness.hosts import CLIENT_ADDRESS, require_isolated_network
from tests.s3_server import S3Server

require_isolated_network()
# The bridge, which gets the same address, does not exist yet.
subprocess.run(["ip", "address", "add", CLIENT_ADDRESS, "dev", "lo"], check=True)
with tempfile.TemporaryDirectory() as directory:
    server = S3Server(Path(directory))
    server.host, endpoint = CLIENT_ADDRESS, f"http://{CLIENT_ADDRESS}:{server.ports['s3.port']}"
    server.config = msgspec.structs.replace(server.config, endpoint=endpoint)
    (config_path := Path(directory, "bucket.toml")).write_bytes(msgspec.toml.encode(server.config))
    sys.argv.append(f"--object-storage={config_path}")
    server.start()
    try:
        saving.main()
    finally:
        server.stop()
