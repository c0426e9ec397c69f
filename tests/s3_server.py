"""A SeaweedFS S3 server on loopback, with its telemetry off."""

import base64
import contextlib
import json
import os
import random
import subprocess
from http.client import HTTPConnection
from pathlib import Path

import tomli_w
from obstore.exceptions import BaseError

from caravel.configuration.cluster_file import ObjectStorageConfig
from caravel.store.blobs.object_storage import open_bucket
from tests.port_locks import allocate_port
from tests.support import wait_until

BUCKET_NAME = "caravel"
PORT_OPTIONS = [
    f"{component}.{option}"
    for component in ("master", "volume", "filer", "s3")
    for option in ("port", "port.grpc")
]


class S3Server:
    def __init__(self, directory):
        self.directory = directory
        self.host = f"127.83.{random.randrange(256)}.{random.randrange(1, 255)}"
        # SeaweedFS also listens on 127.0.0.1, where an ephemeral port may be a cluster's.
        self.ports = {option: allocate_port() for option in PORT_OPTIONS}
        self.secret = os.urandom(20).hex()
        identity = {
            "name": "store",
            "credentials": [{"accessKey": "store", "secretKey": self.secret}],
            "actions": ["Read", "Write", "List"],
        }
        (directory / "identities.json").write_text(json.dumps({"identities": [identity]}))
        credentials_file = directory / "credentials.toml"
        credentials_file.write_text(
            tomli_w.dumps({"access_key_id": "store", "secret_access_key": self.secret})
        )
        self.config = ObjectStorageConfig(
            bucket=BUCKET_NAME,
            credentials_file=str(credentials_file),
            endpoint=f"http://{self.host}:{self.ports['s3.port']}",
            prefix="tests",
        )

    def start(self):
        options = {
            **self.ports,
            "dir": self.directory,
            "ip": self.host,
            "ip.bind": self.host,
            "master.telemetry": "false",
            "master.peers": "none",
            "master.volumeSizeLimitMB": 256,
            "volume.max": 64,
            "volume.preStopSeconds": 0,
            "s3": "true",
            "s3.config": self.directory / "identities.json",
            "s3.port.iceberg": 0,
        }
        arguments = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
        with open(self.directory / "server.log", "ab") as log_file:
            self.process = subprocess.Popen(
                arguments,
                cwd=self.directory,
                env={"PATH": os.environ["PATH"], "TMPDIR": str(self.directory)},
                stdout=log_file,
                stderr=log_file,
            )
        wait_until(self._try_write, timeout_s=120, interval_s=0.2)

    def stop(self):
        self.process.kill()
        self.process.wait()
        for port in self.ports.values():
            for socket_path in Path("/tmp").glob(f"seaweedfs-*-{port}.sock"):
                socket_path.unlink()

    def list_keys(self, cluster_id, shard_index=0):
        bucket = open_bucket(self.config, f"{cluster_id}/{shard_index}")
        return [metadata["path"] for metadata in bucket.list().collect()]

    def list_open_multipart_uploads(self, cluster_id):
        """Other tests leave open uploads, so this lists only those of `cluster_id`."""
        listing = self._send_filer_request("GET", ".uploads/")
        entries = json.loads(listing or "{}").get("Entries") or []
        # A part that is in flight during an abort recreates the directory, without its metadata.
        keys = [base64.b64decode(item["Extended"]["key"]) for item in entries if item["Extended"]]
        return [
            key for key in keys if key.startswith(f"{self.config.prefix}/{cluster_id}/".encode())
        ]

    def _send_filer_request(self, method, path):
        with contextlib.closing(HTTPConnection(self.host, self.ports["filer.port"], 30)) as filer:
            filer.request(
                method, f"/buckets/{BUCKET_NAME}/{path}", headers={"Accept": "application/json"}
            )
            return filer.getresponse().read()

    def _try_write(self):
        assert self.process.poll() is None, (self.directory / "server.log").read_text()
        try:
            self._send_filer_request("POST", "")  # Creates the bucket.
            open_bucket(self.config, "probe").put("probe", bytes(10_000))
        except (OSError, BaseError):
            return False
        return True
