"""Starts a SeaweedFS bucket on loopback. `weed` must be on PATH."""

import contextlib
import json
import os
from http.client import HTTPConnection
from pathlib import Path

from _deployment import write_config
from _support import wait_until
from obstore.exceptions import BaseError
from obstore.store import S3Store


@contextlib.contextmanager
def serve_bucket(cluster):
    """Yield the file to pass to --object-storage."""
    directory = cluster.root / "bucket"
    directory.mkdir()
    names = [
        f"{part}.{kind}"
        for part in ("master", "volume", "filer", "s3")
        for kind in ("port", "port.grpc")
    ]
    ports = {
        name: address.split(":")[1]
        for name, address in zip(names, cluster.allocate_addresses(8), strict=False)
    }
    key = {"access_key_id": "store", "secret_access_key": os.urandom(20).hex()}
    identity = {
        "name": "store",
        "credentials": [{"accessKey": "store", "secretKey": key["secret_access_key"]}],
        "actions": ["Read", "Write", "List"],
    }
    (directory / "identities.json").write_text(json.dumps({"identities": [identity]}))
    options = ports | {
        "dir": directory,
        "ip": "127.0.0.1",
        "ip.bind": "127.0.0.1",
        "master.telemetry": "false",
        "master.peers": "none",
        "master.volumeSizeLimitMB": 64,
        "volume.max": 32,
        "s3": "true",
        "s3.config": directory / "identities.json",
        "s3.port.iceberg": 0,
    }
    command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
    cluster.start_program("bucket", command, {"PATH": os.environ["PATH"], "TMPDIR": str(directory)})
    endpoint = f"http://127.0.0.1:{ports['s3.port']}"

    def try_write():
        try:
            with contextlib.closing(HTTPConnection("127.0.0.1", ports["filer.port"], 10)) as filer:
                filer.request("POST", "/buckets/caravel/")  # Creates the bucket.
                filer.getresponse().read()
            options = {"client_options": {"allow_http": True}}
            S3Store("caravel", endpoint=endpoint, region="us-east-1", **key, **options).put(
                "probe", bytes(9999)
            )
        except (OSError, BaseError):
            return False
        return True

    try:
        wait_until(try_write, description="a writable bucket")
        key_file, storage_file = directory / "key.toml", directory / "storage.toml"
        write_config(key_file, key)
        key_file.chmod(0o600)
        write_config(
            storage_file,
            {"bucket": "caravel", "credentials_file": str(key_file), "endpoint": endpoint},
        )
        yield storage_file
    finally:
        cluster.stop_nodes()
        cluster.processes["bucket"].kill()
        for port in ports.values():
            for socket_path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                socket_path.unlink()
