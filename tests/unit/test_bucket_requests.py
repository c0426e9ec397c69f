"""The HTTP requests that a replica sends to object storage."""

import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

from caravel.configuration.cluster_file import ObjectStorageConfig
from caravel.store.blobs.object_storage import open_bucket


def test_deletion_ignores_aws_variables_and_needs_no_bulk_delete(tmp_path, monkeypatch):
    requests = []

    class RequestHandler(BaseHTTPRequestHandler):
        def do_DELETE(self):
            requests.append((self.path, self.headers["x-amz-security-token"]))
            self.send_response(204)
            self.end_headers()

    credentials_file = tmp_path / "credentials.toml"
    credentials_file.write_text('access_key_id = "store"\nsecret_access_key = "secret"')
    with HTTPServer(("127.0.0.1", 0), RequestHandler) as server:
        endpoint = f"http://127.0.0.1:{server.server_port}"
        monkeypatch.setenv("AWS_ENDPOINT_URL_S3", f"{endpoint}/ambient")
        monkeypatch.setenv("AWS_SESSION_TOKEN", "ambient")
        config = ObjectStorageConfig(
            bucket="maps", credentials_file=str(credentials_file), endpoint=endpoint
        )
        threading.Thread(target=server.handle_request, daemon=True).start()
        open_bucket(config, "cluster/0").delete("key")
    assert requests == [("/maps/cluster/0/v1/key", None)]
